# A version fell at the second restore of one backup (partly open)

- **Found by** an independent tester (a model), in random runs.
- **Symptom.** Version 9003000000026 followed 9003000000053, with no accepted loss.
- **Cause.** Both restores promised the same epoch, and the gateway that had used it was lost too.
- **Fix.** The promise rises by one epoch for each minute of the backup's age, up to a year.
- **Open.** Two restores with fewer minutes between them than gateway starts, or a return to a backup from before the one that was restored last. Nothing that survives records the first restore: the command only reads copies, and every disk that knew its epoch is gone.
- **Cost.** A restore reads the clock, and a wrong one gives the earlier behaviour. One of a year-old backup uses 6% of a store's epochs.
- **Tried and rejected.** A margin by catalog revision: no revision need lie between the restores.
- **Test.** `cases.TestVersionRisesAtASecondRestoreOfOneBackup`; `cases.TestVersionRisesAtAnImmediateSecondRestore`, expected to fail
