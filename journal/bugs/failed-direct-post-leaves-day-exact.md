# A direct post that failed at a store with lanes left its day exact

- **Found by** a developer (a model), by reading. An independent tester (a model) showed it on real processes.
- **Symptom.** 12 direct sales got 507 instead of 409. The day was exact with 2,000 of 3,200 cents.
- **Cause.** The `no_lane` entries were not committed, and the marks of failed batches skipped each day with lanes, since an outbox sends its batch again.
- **Fix.** A failed batch marks a day with lanes if it is a direct post. That day, and those that its refunds can revise, are unverified and outside the lanes. By reading, the mark of any failed refund lacked the second window, which the void of a return reaches. It has that now.
- **Cost.** The day needs control totals even if the till then sends the batch to a relay. After a failed refund, the two windows before it need totals again after a takeover.
- **Not covered.** If the gateway is lost before its disk takes another commit, no outbox has the mark. For the successor, that equals a till that could not reach the gateway.
- **Tests.** `gateway.TestFailedDirectPostFlagsItsDayUntilItsTotalsAgree`, `gateway.TestFailedBatchOfALaneFlagsNothing`, `gateway.TestFailedSaveOfAVoidFlagsTheSaleOfItsReturn`, `gateway.TestRandomDirectPostsFlagEachDayThatTheyChange`
