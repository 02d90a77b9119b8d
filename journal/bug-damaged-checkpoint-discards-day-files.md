# A damaged checkpoint discards the day files (open)

- **Found by** an independent tester (a model), as the remainder of a damaged day file's bug.
- **Symptom.** With every central disk lost too, and no backup, a day of 152,000 cents is gone, and the store's recording starts after it.
- **Cause.** Only the checkpoint names the current version of each day file, so a rebuild discards them and relies on the aggregators.
- **Not fixed.** Keeping the files needs a rule for those that are newer or older than the lost checkpoint. None was built.
- **Test.** `gateway.TestDayFilesSurviveADamagedCheckpointAndACentralLoss`, expected to fail
