# A backup, or log damage, revived a cancelled sale

- **Found by** an independent tester (a model). The sale counted on an exact day, or for good after a whole replay.
- **Cause.** The log had the sale without its void. An hour without a cell was taken as unreleased, and a released excess was never taken back.
- **Fix.** A day is a gap if the log has an older transaction that the adopted version neither holds nor lists as withheld. The replayed void then refunds a sale that is already counted.
- **Limit.** A void that is dated on the next day is found only if that day is replayed too.
- **Cost.** Gross sales and refunds can both include the sale.
- **Test.** `gateway.TestSaleOfABackupThatTheLostDiskCancelledMakesAGap`, `TestReplayCorrectsASaleWhoseCancellationIsDamaged`
