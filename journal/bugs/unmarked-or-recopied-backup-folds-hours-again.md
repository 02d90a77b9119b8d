# An unmarked or recopied backup folds hours again

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** Hour 11 leaves with 2797 cents. The aggregator loses its disk, a backup of the stopped gateway is restored, and hour 11 leaves with 2020. The difference is one basket. 0.5.0 has the bug too; the [quarantine at the claim](../decisions/quarantine-at-the-claim.md) misses two cases.

**Cause 1.** A backup that 0.5.0 wrote has no file `stopped`. So `MovedDays` is empty, and `AddRestartGap` lists a gap without a quarantine.

**Cause 2.** The restored gateway releases hours offline, crashes, and is copied. `addCopiedDays` discards `Unsent`, although `MovedDays` shows that those releases await the claim.

**Fix 1.** A directory with an epoch and neither mark counts as moved. Every upgrade from 0.5.0 is such a directory, so only a central loss makes it a copy: a skipped epoch would make gaps of ordinary upgrades.

**Fix 2.** A copy keeps `Unsent`, and defers its quarantine, while `MovedDays` or `AwaitsQuarantine` is set. The second original may have sent those releases. If an aggregator has them, their later epoch causes an adoption.
Otherwise the undo leaves the first backup and a replay in day totals, as any restore of an older backup does.

**Failed attempt.** Making it a copy at every central loss failed `upgrade.TestReleasedDataOpensWhole` for 0.2.0 and 0.3.0, which leave no mark. Under its manual clock no time passes in the restart, so no original can have run. The rule now needs the restart that causes the gap.

**Considered.** Quarantining at the second start, and undoing only if the claim shows a copy. A stricter privacy setting would meanwhile undo the releases without a quarantine.

**Cost.** A central loss before an upgraded gateway's first claim takes the hours and categories of its unsent days, which were gaps already. So does a copy of a running gateway that has been offline since a move. The checkpoint gains `is_move_unproven`.

**Tests.** `gateway.TestCopyWithoutAMarkFoldsNoHourAgain`, `gateway.TestCopyOfAnOfflineRestoredCopyFoldsNoHourAgain`, `gateway.TestNoOfflineStepOfARestoredBackupFoldsAnHourAgain` with 32 histories, and the control `gateway.TestUpgradeWithAnInterruptedClaimGetsTheCellsOfARestart`.
