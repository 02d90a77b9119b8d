# Import: interrupted hides days

- **Found by** an independent tester (a model). An interrupted history import left its unsent days as exact zeros.
- **Cause.** The first batch ended `before_recording` for every later day.
- **Fix.** The days after the first batch are reported as gaps first, and resolved at the end. Reporting each day under
  its last transaction's id was dropped: resolving that id would also remove a real conflict.
- **Cost.** Two requests for an import of several batches.
- **Test.** `internal/importer`: TestInterruptedImportLeavesItsUnsentDaysAsGaps.
