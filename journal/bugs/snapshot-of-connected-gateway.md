# A connected gateway lost sales to a snapshot without a flag

- **Found by** an independent tester (a model).
- **Symptom.** Under `tills_retry`, or for late sales, up to an hour of confirmed sales was missing from exact days.
- **Cause.** No version had been sent since the snapshot, so nothing outside the disk differed from a restart.
- **Fix.** Each heartbeat leaves [the end of the log](../decisions/log-mark.md) with the aggregator. That narrows the limit, and does not end it.
- **Test.** `gateway.TestLogMarkRevealsOnlyTheReturnToASnapshot`, `links.TestAggregatorReturnsTheLogMarkToTheNextProcess`
