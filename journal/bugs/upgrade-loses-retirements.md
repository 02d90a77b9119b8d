# A store that 0.5.0 revoked was unavailable after a restore

An independent tester (a model) found it before the release.

**Symptom.** A store was closed and revoked under 0.5.0. After the upgrade, a backup and a restore, every query of the whole chain got 503.

**Cause.** A restore [needs a signed retirement](../decisions/recovery-without-inference.md), which only the new `cluster revoke` wrote.

**Fix.** `cluster apply` retires each closed or removed store whose certificates are all revoked. It skips one that has synced with an unknown certificate, or not since a restore, because a readmission may then be lost.

**Rejected.** To keep the old inference for old backups, unless a later header has changed the store. A readmission changes no entry of a store without a retirement, so the headers cannot show it.

**Still open.** A backup from before that `cluster apply` leaves the store unavailable until `clear-gaps`.
Under 0.5.0, `cluster renew` readmitted a store without any record in its entry, and without any edit if no aggregator was reachable. So the backup and an older output directory are the same whether or not the store has traded since, and an answer was [wrong in that history](restore-takes-live-store-for-retired.md). The refusal is right for both. It needs a backup from before the upgrade's last step, so no later restore pays for it.

**The attempt.** `isRetired` also accepted a closed store whose certificates the backup's catalog has all revoked. The marked test passed.
`cases.TestRestoreAnswersNoOldVersionOfAStoreReadmittedAfterAnEarlierRevocation` has the other history, with the same steps up to the backup. It then got version 34 after 37 had been acked, so the change was undone.

**Tests.** `cases.TestApplyRetiresAStoreThatAnEarlierReleaseRevoked` and `cases.TestApplyRetiresNoStoreThatARestoreHasLeftUnavailable`. `cases.TestStoreThatAnEarlierReleaseRevokedSurvivesABackupFromBeforeApply` is marked as failing.
