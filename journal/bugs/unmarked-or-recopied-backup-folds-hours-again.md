# An unmarked or recopied backup folds hours again

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** Hour 11 leaves with 2797 cents. The aggregator loses its disk, a backup of the stopped gateway is restored, and hour 11 leaves with 2020. The difference is one basket. 0.5.0 has the bug too; the [quarantine at the claim](../decisions/quarantine-at-the-claim.md) misses two cases.

**Cause 1.** A backup that 0.5.0 wrote has no file `stopped`. So `MovedDays` is empty, and `AddRestartGap` lists a gap without a quarantine.

**Cause 2.** The restored gateway releases hours offline, crashes, and is copied. `addCopiedDays` discards `Unsent`, although `MovedDays` shows that those releases await the claim.

**Open. Proposed fixes,** not tried:

1. Treat a directory with an epoch and neither mark as moved. Every upgrade from 0.5.0 is such a directory, so only a central loss should make it a copy: a skipped epoch would make gaps of ordinary upgrades.
2. Keep `Unsent` and defer the quarantine while `MovedDays` or `AwaitsQuarantine` is set. The second original may have sent those releases, so their undo must be shown to disclose nothing.

**Tests.** `gateway.TestCopyWithoutAMarkFoldsNoHourAgain` and `gateway.TestCopyOfAnOfflineRestoredCopyFoldsNoHourAgain`, marked.
