# A later `tills_retry` covered a gateway's earlier downtime

- **Found by** an independent tester (a model).
- **Symptom.** The tester showed it for relays. A gateway had the same mistake when it started with a bundle that set `tills_retry`, or got that setting as its first commit after a failed batch.
- **Cause.** `markDowntimes` read the current setting.
- **Fix.** A downtime is covered only if the setting was also true at the last commit before it. A failed batch is judged when it fails.
- **Test.** `gateway.TestTillsRetryInANewBundleCoversNoEarlierDowntime`, `gateway.TestFailedBatchMarksTheDaysOfItsLines`
