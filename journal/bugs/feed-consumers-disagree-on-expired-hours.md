# Consumers of the feed disagreed on expired hours

- **Found by** an independent tester (a model), who removed an allowance from a load test. A consumer differed from a fresh load on four of seven seeds.
- **Symptom.** For a day past `hourly_retention_days`, one consumer has `hours_expired` and another the hours. Day and category figures agree.
- **Cause.** Each replica expires a day at one of its own checkpoints. A cursor kept the furthest expiry that it had met, while a new consumer got that of its replica.
- **Fix.** The feed expires a day by the retention, whether or not the replica has, and the cursor no longer takes part. It uses the earlier of the aggregator's clock and the shard's median store, as storage does, so one fast clock hides nothing.
- **Wrong guess.** That the difference was inherent, since replicas differ. The feed already summed the hours of a replica that lagged, so it only needed a common rule.
- **Failed attempts.** The first kept the cursor's expiry while the clock allowed it and the median did not. Consumers still differed on two of five seeds that ended. The second used the chain's median, which a token for some stores does not get.
- **Result.** With the fix and without the allowance, four of six seeds had no such difference. In the other two, tables and a fresh load differed on whether a day has hours. Both followed an edit of the retention; they were not traced, and are presumably the next case.
- **Second cause.** If the retention was lowered and raised before every replica had applied it, the replicas differed for good. They now [share their expiry](../decisions/replicas-share-expiry.md).
- **Third cause.** The feed took the last expired day of any store of the shard as the end of all stores' hours. So history that was first sent after a raise had hours in queries and none in the feed. The feed now reads each store-day's own state, as a query does.
- **Reproduction.** The load test with 22 days of history and more edits and backups differed on one of three seeds, and without that history on none of three.
- **Test.** `changes.TestHoursReturnWithARestoreUnderALongerRetention`. `changes.TestExpiryReplacesTheHoursOfEachDayOnce` now expects that change before the checkpoint, and none after it. `changes.TestHistoryThatFollowsARaisedRetentionHasHours` and `changes.TestDayThatAnotherReplicaHasExpiredIsReplaced` show the later causes, and `changes.TestConsumerConvergesAfterRandomChanges` now edits the retention.
