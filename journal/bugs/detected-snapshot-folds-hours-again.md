# A snapshot that the log mark detected folded its hours again

- **Found by** an independent tester (a model), who checked the [argument](copy-folds-sent-hours-again.md) that a snapshot equals a restart.
- **Symptom.** The gateway logged its return to a snapshot and listed a gap. It still released hour 10 by category, and that fold differed from the lost one by one basket.
- **Cause.** Only the running mark's detection reduced the pending transactions to day totals. The log mark's added the days alone.
- **Fix.** Both do. The log mark arrives after the start, so the gateway first [undoes](../decisions/refolding-unsent-releases.md) the releases that it has made since.
- **Cost.** The days up to the start lose their unsent hours and categories, including those of sales since the start.
- **Test.** `gateway.TestDetectedSnapshotFoldsNoHourAgain`.

## What remains

If the snapshot itself had an unsent release, the undo covers that one too, and the aggregators may hold it from the original. Undoing it would retract a sent cell, so the gateway keeps all of those releases, and reduces only what is pending.
A second undo point at each start would fix that, at the cost of another fold snapshot; it was not built. `gateway.TestSnapshotWithAnUnsentReleaseFoldsNoHourAgain` is marked as expected to fail.
