# With `replication_factor: 1`, a named token got 503 at a new revision

- **Found by** an independent tester (a model), as 2 refusals in about 500 requests.
- **Symptom.** "reaches no majority", on a healthy chain. It repeated in 5 of 5 runs once only one node got the revision from the operator.
- **Cause.** A sole replica that hears of a newer catalog distrusts its own until that arrives. A query waited for it, but the check of the token refused at once.
- **Fix.** The check waits up to 2 s for a catalog that a peer has shown, and then looks the token up again.
- **Cost.** If the catalog never arrives, the 503 comes 2 s later.
- **Test.** `cases.TestSoleReplicaAnswersANamedTokenDuringRevisions`
