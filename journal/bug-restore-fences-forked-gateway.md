# A restore fences a running gateway that started on an old disk (open)

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** The store's only gateway was fenced, and queries that selected the store got 503.
- **Cause.** The backup's epoch is above the gateway's, and the first recorded day is the same. Only a push shows a fork, and `applyGrant` fences the gateway before it sends one.
- **Test**, expected to fail. `cases.TestRunningGatewayOnAnOldDiskAdoptsTheRestoredHistory`
