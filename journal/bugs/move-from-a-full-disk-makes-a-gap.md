# A move from a full disk makes a gap

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** A restarted gateway gets an epoch, and its full disk cannot save it. The operator stops it and moves the directory. The day is `gateway_replaced` and keeps 7 of 8 hour rows, although nothing is lost. 0.5.0 is exact: this is a regression of the [quarantine at the claim](../decisions/quarantine-at-the-claim.md).

**Cause.** `quarantineAtClaim` attributes every skipped epoch to the original of a copy, including one of the directory's own claim.

**Fix.** If `SaveEpoch` fails, it creates the empty file `unsaved-claim-SAVED-GRANTED`, which needs no data block. Skipped epochs count from that grant. A grant that itself shows a claim of the original is not noted, so the next claim has the same evidence.

**Failed attempt.** Overwriting the running mark with the two epochs passed the tester's script, but failed `TestFailureAtEveryWrite`: a plain restart became a gap, probably because a torn mark counts as a copy.

**Rejected,** by reading. Deleting the mark at a stop after a failed claim would hide a backup of that stop.

**Cost.** One directory entry and fsync per unsaved grant. A move is still a gap, by the documented rule, if the grant never reached `SaveEpoch` (a crash, or a failed `Rebase` after a grant that was not unanimous), or if the disk refuses an empty file too.

**Still open.** A disk that refuses every write keeps no trace of the grant. Its copy and the next grant equal those of a backup whose original has claimed that epoch and saved sales, which needs the gap. No code was tried.

**Tests.** `gateway.TestMoveAfterAnUnsavedClaimIsNoGap`, `gateway.TestRandomUnsavedClaimsHideNoClaimOfTheOriginal`. `gateway.TestMoveFromADiskThatRefusesAnEmptyFileIsNoGap` is marked as failing.
