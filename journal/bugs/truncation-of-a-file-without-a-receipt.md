# The truncation of a journal that had never had a receipt was not flagged

- **Found by** the author of [the fix for marker files](touched-marker-file-makes-a-gap.md) (a model), as its cost.
- **Symptom.** Sales were written to an empty journal and truncated between two listings. Their day stayed exact until that file got another receipt.
- **Cause.** Every file without a receipt was presumed to be a marker, also the directory's only file, or `lane2.csv` beside `lane1.csv`.
- **Fix.** A file is presumed to be a journal. Its loss waits for a first receipt only if other files have had content, none of the listed ones has its extension, and that is no extension of a data format. This only adds flags. An empty copy ends the loss, so the rotation of an unused lane's file stays exact.
- **Cost.** A touched marker makes a gap if it has the exports' extension, or if no export has been seen yet. `--watch-pattern` excludes it.
- **Considered, not built.** Telling `touch` from a truncation by the access time. A marker that a shell truncates does not have that sign, and the copy of a rotation can set it in the truncation's clock tick, although it did not in 50 trials.
- **Failed attempt.** A third developer (a model) measured that sign with a copy and a truncation in one process. The access, modification and change times were equal in 195 of 200 trials, and after 200 of 200 touches. So it would hide real losses.
- **Regression before the commit.** The loss was saved without the file's new time, so a restart found the modification again and flagged the day before too.
- **Second fix.** `lane.b`, written and truncated beside `lane.a`, has the same listings as a touched `export.done` beside `export.csv`, and was not flagged. A second developer (a model) noted that the names differ, and reversed the presumption: a file is a marker only if its name ends in a marker's word.
- **What remains.** A marker with another name makes a false gap until `--watch-pattern` excludes it. `watch.TestTouchedMarkerWithAnUnknownNameMakesNoGap` is expected to fail.
- **Tests.** `watch.TestTruncationOfAFileThatNeverHasAReceiptIsAGap`, `watch.TestTruncationOfAnUnusedLanesFileIsAGap`, `watch.TestRotationOfAnUnusedLanesFileMakesNoGap`, `watch.TestMarkerOfExportsThatAreMovedAwayMakesNoGap`
