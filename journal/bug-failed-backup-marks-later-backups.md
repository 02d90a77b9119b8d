# One failed backup makes a later restore treat a retired store as lost

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** A backup failed while a store had not yet sent its cells to empty aggregators. The store recovered, and later retired. After a restore from a backup that had succeeded, it was unavailable.
- **Cause.** After a revocation, a kept state is saved with the promise of a restore. Every incremental backup inherits that promise, and without a restore the gateway's epoch never passes it. This is a fault of the fix for kept states. `--full` starts without it.
- **Fix.** A backup inherits a promise only with the state that it belongs to.
- **Cost.** None.
- **Test.** `cases.TestFailedBackupDoesNotAffectTheRestoreOfAStoreThatRetiresLater`
