# Control totals from before a loss ended its gap

- **Found by** an independent tester (a model). After a backup, a clone or log damage, a day was exact without saved sales. On a new disk, one agreeing field ended a mismatch of another.
- **Cause.** Totals were discarded only for some of the days that became gaps.
- **Fix.** They are discarded for every adopted gap, every day that a restore lists, and the days of log damage. An adopted mismatch is also `gateway_replaced`, which only both totals end.
- **Cost.** The tills send those days' totals again.
- **Test.** `gateway.TestOldDiskEndsNoMismatchWithSupersededTotals`, `TestControlTotalsFromBeforeLogDamageDoNotEndItsGap`, `TestControlTotalsFromBeforeARestoreVerifyNoQuarantinedDay`
