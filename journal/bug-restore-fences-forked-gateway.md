# A restore fences a running gateway that started on an old disk

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** The store's only gateway was fenced, and queries that selected the store got 503.
- **Cause.** The backup's epoch is above the gateway's, and the first recorded day is the same. Only a push shows a fork, and `applyGrant` fences the gateway before it sends one.
- **Fix.** The gateway compares the hour through which it last held the store with the backup's. It is superseded if that is earlier. Only within one hour do the histories decide, as before.
- **Cost.** A superseded gateway with a fast clock, or one that empty aggregators have acked since, wins if it reconnects first. The other's days are then gaps.
- **Test.** `cases.TestRunningGatewayOnAnOldDiskAdoptsTheRestoredHistory`
