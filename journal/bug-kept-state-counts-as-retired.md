# A state that a backup had kept was taken for a retired store's last

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** A backup of empty aggregators, and a restore of it, gave an exact answer with 383,582 of 505,565 cents.
- **Cause.** The backup paired the new catalog, which revoked the store, with the earlier state.
- **Fix.** Such a state is saved with the promise of a restore.
- **Cost.** After any new revocation, that applies to every lost store. Restore the last backup that succeeded to avoid it.
- **Test.** `cases.TestStateThatABackupKeptIsNotTakenForFinal`
