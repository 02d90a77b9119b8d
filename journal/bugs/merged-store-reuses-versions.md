# A store that a merged fork had added reused versions

- **Found by** an independent tester (a model).
- **Symptom.** After a restore and a merge, a gateway on an empty disk continued at version 2, where 13 had been answered.
- **Cause.** The replicas trusted the store as new, with no lost epoch, so its first claim was unanimous and its version did not jump.
- **Fix.** A store with an omitted promise starts with that epoch as lost.
- **Test.** `replica.TestStoreThatAMergeAddsCountsAsHavingLostVersions`
