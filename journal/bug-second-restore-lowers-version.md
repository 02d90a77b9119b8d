# A version fell at the second restore of one backup

- **Found by** an independent tester (a model), in random runs.
- **Symptom.** Version 9003000000026 followed 9003000000053, with no accepted loss.
- **Cause.** Both restores promised the same epoch, and the gateway that had used it was lost too.
- **Fix.** A restored aggregator saves each promise in its bundle before it serves, and the next restore promises 3,000 epochs more. For lost bundles, the promise also rises by one epoch for each minute of the backup's age, up to a year.
- **Open.** Every bundle is lost, read-only or inside the output directory, and the two restores have fewer minutes between them than gateway starts, or the second is of an earlier backup. Only the clock then tells the two apart.
- **Cost.** A restore reads the clock, and a wrong one gives the earlier behaviour. One of a year-old backup uses 6% of a store's epochs.
- **Tried and rejected.** A margin by catalog revision: no revision need lie between the restores. An epoch for each second: 104 days would use all of them. A record written by `restore` itself: each test of a backup would use epochs.
- **Test.** `cases.TestInstalledBundlesRaiseTheVersionAtAnImmediateSecondRestore`, `cases.TestVersionRisesAtASecondRestoreOfOneBackup`; `cases.TestVersionRisesAtAnImmediateSecondRestore`, expected to fail
- **Later.** [A redesign](signed-restore.md) replaced these rules, and the tests above lost their expected failures.
