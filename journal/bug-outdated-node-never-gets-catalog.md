# A node that was down while its peers changed address never rejoined

- **Found by** an independent tester (a model).
- **Symptom.** Revision 1 and not ready after 45 s, although both peers reached it.
- **Cause.** A catalog was sent only in reply to a message, and the node could send none.
- **Fix.** The node ends the peer's live stream with `OUT_OF_RANGE`, and the peer then sends its catalog. Transfers are accepted from any aggregator of the chain that is not revoked.
- **Cost.** No format change. Both ends need this release.
- **Tried and rejected.** Sending the catalog to every silent peer: it would compete with repairs on a poor link.
- **Test.** `links.TestNodeThatReachesNoPeerGetsTheCatalog`
