# A snapshot that the log mark detected folded its hours again

- **Found by** an independent tester (a model), who checked the [argument](copy-folds-sent-hours-again.md) that a snapshot equals a restart.
- **Symptom.** The gateway logged its return to a snapshot and listed a gap. It still released hour 10 by category, and that fold differed from the lost one by one basket.
- **Cause.** Only the running mark's detection reduced the pending transactions to day totals. The log mark's added the days alone.
- **Fix.** Both do. The log mark arrives after the start, so the gateway first [undoes](../decisions/refolding-unsent-releases.md) the releases that it has made since.
- **Cost.** The days up to the start lose their unsent hours and categories, including those of sales since the start.
- **Test.** `gateway.TestDetectedSnapshotFoldsNoHourAgain`.

## A snapshot with an unsent release

At first the gateway then kept all of its releases since the start. The undo would cover the snapshot's own release too, which the aggregators may hold from the original, and so would retract a sent cell. The author saw only a second undo point as a fix.

A second developer (a model) found that none is needed. The gateway undoes everything, and disowns the versions from that release on, by lowering `first_unsent`.
If the aggregators hold one of them, the claim adopts their cells, and nothing is retracted. If not, the release may have left in a lost version, and its sales leave as day totals.

- **Cost.** An adoption where the aggregators have exactly that release. After a central loss, the snapshot's unsent releases lose their hours and categories.
- **Also.** A refold of over 50,000 transactions makes intermediate runs, which reduced nothing outside the copied days. It now reduces before each run. This was found by reading, and has no test of its own.
- **Test.** `gateway.TestSnapshotWithAnUnsentReleaseFoldsNoHourAgain`.
