# A full backup after a majority loss made a retired store unavailable for good

- **Found by** an independent tester (a model), in the fix [for incremental backups](backup-after-a-majority-loss-strands-retired-stores.md). No release had it.
- **Symptom.** `backup --full --keep 1` deleted the only backup from which the store could be restored.
- **Cause.** The full pass has no previous backup, so it saved the promise that the incremental pass had just disproved.
- **Fix.** The incremental pass hands on the states that it has proved final, by version, digest and retirement.
- **Rejected.** A new `loss_id`. It keeps the earlier backup, but a restore from the newest would still refuse the store.
- **Test.** `cases.TestBackupAfterAMajorityLossKeepsARetiredStoreThatThePreviousOneHad`.
