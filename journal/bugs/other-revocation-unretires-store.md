# Another node's revocation made a retired store unavailable after a restore

- **Found by** an independent tester (a model).
- **Symptom.** After a central loss, a backup kept a retired store's state. Restored from it, the store got 503.
- **Cause.** Any new revocation since the previous backup gave every lost store a promise.
- **Fix.** Only a store that has been retired since gets one.
- **Test.** `cases.TestRevocationOfAnotherNodeLeavesALostRetiredStoreAvailable`
