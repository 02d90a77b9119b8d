# An upgrade kept the errors of an earlier replay without a flag

**Found by** the developers (models), who recorded both cases as left over in [the migration](../decisions/quarantine-migration.md) and [comparisons](../decisions/replayed-sales-in-comparisons.md).

**Symptom.** After a replay under 0.4.0 or earlier, category changes of the replayed days were false. If the quarantine's days were all deleted, a replayed refund could also be missing from its sale's day, which was exact.

**Cause.** Those releases marked neither, and the upgrade read nothing of what the quarantine had held.

**Fix.** The upgrade gives each day with replayed sales the caveat `UNALLOCATED_REPLAY`, for good. The state does not say which of them gained sales, so this includes days that were whole.
If a finished quarantine held a refund, the correction window before its horizon becomes unverified, and its control totals are discarded. New totals end that flag, although they cannot move the refund.

**Still open.** 0.5.0 dropped the quarantine when it upgraded a gateway, and an earlier restore replaced the previous one. What remains is `adopted_version`, which names no day and does not say whether a replay followed.
The only sound mark would be on the store's whole history, for good, at every store that was ever restored. That was not built.

**Tests.** `gateway.TestUpgradeMarksTheDaysThatAnEarlierReleaseReplayed`, `gateway.TestUpgradeFlagsTheSaleDaysOfAnEarlierReplayedRefund`. `gateway.TestUpgradeMarksAReplayWhoseQuarantineWasDropped` is marked as expected to fail. All three write the earlier checkpoint's fields themselves.
