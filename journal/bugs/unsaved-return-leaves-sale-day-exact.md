# A return that could not be saved leaves its sale's day exact

- **Found by** an independent tester (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A batch with a return fails on a full disk, and the till does not retry. The return's day is unverified. Its sale's day stays exact without the refund, even after the totals of the return's day differ. By reading, a return that a till drops during a downtime does the same.
- **Cause.** `addFailedBatches` marks the days of the lines, and none that they revise.
- **Considered, not built.** Adding the correction window to the failed days. `markDowntimes` skips verified days, and the totals of a sale's day do not count its later refunds, so they would end the flag without evidence. The doubt must last until the return's day is proven, as an import's `RevisedDays` does, and the file `failed-days` would have to hold that link.
- **Tests.** `gateway.TestFailedSaveOfAReturnFlagsTheDayOfItsSale`
