# An upgrade kept the errors of an earlier replay without a flag

**Found by** the developers (models), who recorded both cases as left over in [the migration](../decisions/quarantine-migration.md) and [comparisons](../decisions/replayed-sales-in-comparisons.md).

**Symptom.** After a replay under 0.4.0 or earlier, category changes of the replayed days were false. If the quarantine's days were all deleted, a replayed refund could also be missing from its sale's day, which was exact.

**Cause.** Those releases marked neither, and the upgrade read nothing of what the quarantine had held.

**Fix.** The upgrade gives each day with replayed sales the caveat `UNALLOCATED_REPLAY`, for good. The state does not say which of them gained sales, so this includes days that were whole.
If a finished quarantine held a refund, the correction window before its horizon becomes unverified, and its control totals are discarded. New totals end that flag, although they cannot move the refund.

**Second fix.** 0.5.0 dropped the quarantine when it upgraded a gateway. What remains is `adopted_version` without a recovery from it, which names no day and does not say whether a replay followed.
The quarantine's days were deleted by then, and a replay that changed a day gave it a later version. So the upgrade treats each deleted day with a later version as replayed: it gets the caveat, and the correction window before its refunds becomes unverified.

**Cost.** At a store that 0.4.0 or earlier restored, that is every day from the restore until one correction window before this upgrade, replayed or not. No field bounds the time of the restore from above: I read the versions of the days, the activity counts and the first arrival for one.

**No fix is possible** where a later restore has replaced that state. The successor has only the cells, which equal those of a day with late sales.

**Tests.** `gateway.TestUpgradeMarksTheDaysThatAnEarlierReleaseReplayed`, `gateway.TestUpgradeFlagsTheSaleDaysOfAnEarlierReplayedRefund`, `gateway.TestUpgradeMarksAReplayWhoseQuarantineWasDropped`, `gateway.TestUpgradeFlagsOnlyTheDaysThatADroppedQuarantineCanHaveChanged`. All write the earlier checkpoint's fields themselves.
