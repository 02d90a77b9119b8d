# Withheld coupons, and the void of a return, were lost in a restore

- **Found by** an independent tester (a model). Sales stayed too high after a rebuild on an intact log, and true control totals never agreed.
- **Cause.** Any negative excess was dropped.
- **Fix.** The quarantine sums each day's negative lines, and an excess may be negative by that much. Releasing every signed difference was rejected: a partial replay would delete acked sales.
- **Cost.** The checkpoint field `quarantine.margins`.
- **Test.** `gateway.TestWithheldCouponsCountAfterARestore`, `TestRebuildKeepsTheUnreleasedVoidOfAReturn`, `TestIncompleteControlTotalsDeleteNoAdoptedSale`
