# A disk loss before the first connection left the day exact (fixed later)

- **Found by** an independent tester (a model), on real processes. A gateway that had never connected restarted on an empty disk at noon. The day was exact with 40,000 of 100,000 cents.
- **Cause.** No node has a record of the first disk, so the restart cannot be told from an installation at noon.
- **Fix.** The check of a [partly recorded first day](bug-partly-recorded-first-day-is-exact.md) makes it a gap once the next trading day shows the usual hours.
- **Open.** The day is exact until then. It stays exact if the lost hours usually have under 30 transactions, or on the store's `opened` date. A gap on that date would flag each store whose first day starts late.
- **Test.** `gateway.TestDiskLossBeforeTheFirstConnectionIsAGap`, and `gateway.TestDiskLossBeforeTheFirstConnectionIsAGapOnTheOpenedDate`, which is marked as expected to fail.
- **Replaced.** Every first day is now [unverified until its control totals agree](downtime-and-first-day.md). The comparison with later days and its two tests are deleted, and the marked tests pass.
