# Import: an export without a shifted row ended its gap

- **Found by** an independent tester (a model).
- **Symptom.** A row with an unquoted `1,250.00` was rejected. The same export without that row made the day exact.
- **Cause.** The file's fingerprint omitted shifted rows, so both files had the same one.
- **Fix.** A file with such a row is identified by the times of all its rows.
- **Cost.** None. A rejection that an earlier release reported keeps its weaker fingerprint.
- **Test.** `importer.TestExportWithoutAShiftedRowDoesNotEndItsGap`
