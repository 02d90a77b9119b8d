# A restart dropped a downtime on a closure day

- **Found by** an independent tester (a model).
- **Symptom.** A gateway was down on a closure day on which the store traded. After another restart, a partial upload made the day exact with half its sales.
- **Cause.** `markDowntimes` deferred the mark until the day had a transaction, and kept the downtime only in memory.
- **Fix.** The deferred days are saved. The fault checker counts how often it requires such a mark after a restart.
- **Test.** `gateway.TestDowntimeOfAClosureOutlastsRestartsUntilItsFirstSale`, `checker.TestDeferredMarkOfAShutDayIsRequiredAfterARestart`
