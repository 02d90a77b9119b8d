# A return that an import lacks leaves its sale's day exact (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** A day's totals have 700 cents of refunds that its file lacks. The import refuses that day, and the earlier day of the sale stays exact.
- **Cause.** A refused day reports only the links that its file has, and `markDifferingRefunds` skips imported days.
- **Not fixed.** No change was tried. Flagging two windows for each such day would flag weeks of history whenever a daily report counts voids or refunds otherwise than the export.
- **Test,** expected to fail. `importer.TestTotalsOfAMissingImportedReturnFlagItsSalesDay`.
