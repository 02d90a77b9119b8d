# Import: rows with the delimiter "; " were skipped as notes

- **Found by** an independent tester (a model).
- **Symptom.** In a joined file, a whole export was missing, with exit status 0.
- **Cause.** A delimiter before a space was always taken for a note's punctuation.
- **Fix.** It counts on a line that has a time and the header's number of fields, so the file is refused.
- **Cost.** None.
- **Test.** `importer.TestJoinedExportWithSpacesAfterAnotherDelimiterIsRefused`
