# A zeroed sector of a CSV file passed for padding

- **Found by** an independent tester (a model). [The earlier fix](import-ignored-zeroed-csv-rows.md) was incomplete.
- **Symptom.** With an unmapped last column, an import accepted a last sector that was zeroed from within that column: 36,875 of 37,500 cents, exact. An import and a watcher accepted a zeroed sector of UTF-16 that ended with a field.
- **Cause.** Fewer than 512 NUL bytes at a field's end counted as padding. A last sector can have any length, and a decoded sector of UTF-16 has 256 characters.
- **Wrong guess.** That NUL bytes at a file's end are always refused as a cut row.
- **Fix.** An import refuses 16 NUL bytes that end the file without a line break. Both readers reject 256 that other text follows. 255 was not chosen: it is a common field width, and sectors are aligned.
- **Cost.** A till that pads a field with 256 or more is rejected. A file whose padded last row has no line break needs one.
- **Open.** A watched file that ends in under 512 NUL bytes within that column has no gap, unless its till appends to it. Preallocated space has the same bytes, so the import's rule would make false gaps. No other rule was tried.
- **Tests.** `importer.TestImportRefusesAZeroedSectorInTheLastColumn`, `watch.TestZeroedRowsOfACSVJournalAreAGap`, `watch.TestPreallocatedEndOfACSVJournalIsNoGap`. Expected to fail: `watch.TestZeroedEndWithinTheLastColumnIsAGap`.
