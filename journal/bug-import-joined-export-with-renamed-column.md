# Import: a joined export with a renamed column was misread or dropped

- **Found by** a model, by reading the code.
- **Symptom.** With exit status 0, a second export was read under the first one's column order, so 50.00 became 50 units. A first export of under 100 lines was dropped.
- **Cause.** A line was a header only with every mapped column. Otherwise it was another store's row or, above the first whole header, a title like the rows below it.
- **Fix.** A line with most of the mapped names, including the receipt's or the time's, stops the import if a row with a time follows before a whole header. A header in which half of the names differ is still not recognized.
- **Cost.** A file whose renamed column kept its index and meaning is refused too.
- **Test.** `importer.TestJoinedExportWithARenamedColumnIsRefused`, `importer.TestTitleWithColumnNamesIsNoHeader`
