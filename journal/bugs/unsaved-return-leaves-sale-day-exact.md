# A return that could not be saved left its sale's day exact

- **Found by** an independent tester (a model), by reading.
- **Symptom.** A batch with a return fails on a full disk, and the till does not retry. The return's day is unverified. Its sale's day stays exact without the refund, even after the totals of the return's day differ.
- **Cause.** `addFailedBatches` marks the days of the lines, and none that they revise.
- **Fix.** `failed-days` also has the days of failed refunds. The traded days of the window before each are its `RevisedDays`, as for an import, so they are unverified until the refund's day is verified.
- **Rejected.** Adding the window to the failed days: the totals of a sale's day do not count its later refunds, so they would end the flag without evidence. Flagging only the sale's day would show the day of one basket.
- **Cost.** Without `tills_retry`, a failed batch with a refund flags a window until one day's totals agree. The file has 24 ranges a set, not 32.
- **See also** [a refund that a till drops during a downtime](dropped-refund-leaves-sale-day-exact.md).
- **Tests.** `gateway.TestFailedSaveOfAReturnFlagsTheDayOfItsSale`
