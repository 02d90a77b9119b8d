# After damage to the rejected list, earlier totals ended a gap

- **Found by** an independent tester (a model).
- **Symptom.** A verified day got a rejection, and one byte of `rejected` was damaged. After a restart the day was exact with 60,000 of 75,000 cents.
- **Cause.** `openLog` restored the days as evicted, but not the fact that their totals preceded the rejection.
- **Fix.** One method records both for lost entries.
- **Test.** `gateway.TestEarlierTotalsEndNoGapOfADamagedRejectedList`
