# An import into a recent day with lanes got 409

- **Found by** an independent tester (a model).
- **Symptom.** The journal of a `missing_lane` day could not be imported until the day had left the correction window.
- **Cause.** The importer sent only old transactions as history, and a store with lanes accepts nothing else without a lane.
- **Fix.** It sends everything as history to such a store.
- **Tried and considered.** Alone, that change would have let a takeover [delete](takeover-deletes-imported-returns.md) recent imports too.
- **Test.** `importer.TestImportIntoAStoreWithLanesIsHistory`
