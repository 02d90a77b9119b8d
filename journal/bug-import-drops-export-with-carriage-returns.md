# Import: a joined export with CR line ends was dropped

- **Found by** an independent tester (a model).
- **Symptom.** Of two joined exports, the one with bare carriage returns counted nowhere, with exit status 0.
- **Cause.** Line ends are detected in the first line. The second export was one record, which passed for a header.
- **Fix.** A record that is wider than the header and has a carriage return inside refuses the file. Reading each one as a line break would split the rows of a CRLF file to which a program has appended a column.
- **Cost.** Such exports must be given as separate files.
- **Test.** `importer.TestJoinedExportWithCarriageReturnsIsRefused`
