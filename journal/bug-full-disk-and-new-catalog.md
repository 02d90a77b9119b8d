# A node that could not save a catalog refused queries and passed `/readyz`

- **Found by** an independent tester (a model).
- **Symptom.** After an edit, 5 of 5 queries got 503, and `status` blamed the healthy peers.
- **Cause.** Readiness ignored that the peers had moved to another catalog.
- **Fix.** A node that knows of a newer revision and has lost a quorum is not ready, and names no peer.
- **Cost.** It still answers no query until it has space. The other nodes do.
- **Tried and rejected.** Using the catalog without saving it: the WAL could then hold stores that the next start's catalog lacks.
- **Test.** `links.TestNodeThatCannotSaveTheCatalogIsNotServing`
