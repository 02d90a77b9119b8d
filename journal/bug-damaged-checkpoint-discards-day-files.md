# A damaged checkpoint discarded the day files

- **Found by** an independent tester (a model), as the remainder of a damaged day file's bug.
- **Symptom.** With every central disk lost too, and no backup, a day of 152,000 cents was gone, and the store's recording started after it. `--rebuild` did the same.
- **Cause.** Only the checkpoint had the day digests and the overlay, so a rebuild discarded the day files and relied on the aggregators.
- **Fix.** The new file `released` repeats those and the summary. A rebuild continues from its cells, as after log damage, and a central state replaces them only if it is no acked ancestor.
- **Rejected.** Day files alone lack the overlay, which holds all of a small store's first month, and cannot show whether they are current. A second whole checkpoint must never be stale, or the same lines are folded twice; a stale copy of the cells is only an old disk with a complete log.
- **Limit.** If both files are damaged and the central disks are lost, the days before the log are still gone.
- **Cost.** One more file and two fsyncs for each checkpoint. State version 5, so that no earlier release leaves the copy stale.
- **Test.** `gateway.TestDayFilesSurviveADamagedCheckpointAndACentralLoss`, `TestRebuildKeepsTheDaysBeforeTheLog`, `TestRandomRebuildsAfterACentralLossLoseNoSale`
