# A shorter export ends the gap of a last row whose time has shifted (fixed later)

- **Found by** an independent tester (a model), with an unquoted comma before the time column.
- **Cause.** The row has no readable time, and deleting such a stray row is a documented remedy. No fix was tried.
- **Test.** `importer.TestExportWithoutARowWithAShiftedTimeDoesNotEndItsGap`, expected to fail
- **Later.** The marked test passes: an import's gap [ends only on evidence](import-gaps-end-on-evidence.md).
