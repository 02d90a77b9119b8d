# `#N/A` was a lane or a receipt number

- **Found by** an independent tester (a model). Such a row split its receipt, so footfall was exact and too high.
- **Cause.** Any text was an id.
- **Fix.** A spreadsheet's error value is rejected like an empty field. Translations without `!` or `?`, such as `#NV`, look like ids and still pass.
- **Open.** In the store column, such a row is skipped as another store's. No fix was tried. `importer.TestSpreadsheetErrorIsNoOtherStore`, expected to fail
- **Test.** `importer.TestSpreadsheetErrorIsNoLaneOrNumber`
- **Later.** Such a row is rejected, so the marked test passes, and its gap [ends only on evidence](import-gaps-end-on-evidence.md).
