# Import: a source column hid an overlap

- **Found by** an independent tester (a model).
- **Symptom.** Exports that a spreadsheet had combined, with the file name in a new column, counted their 30 common receipts twice.
- **Cause.** Rows were compared by all of their fields.
- **Fix.** Successive receipts, and one with scan times, are also compared by their mapped fields. Any two would be too few in a report that is sorted by item.
- **Cost.** 8 bytes for each row. An overlap of one receipt stays hidden by such a column, unless its type is one of `first_row_columns`.
- **Test.** `importer.TestOverlapWithASourceColumnIsRejected`
- **Second tester.** A report that was sorted by item had 223 of 400 receipts rejected. Three quarters of the receipts between the copies must now repeat (`TestExportThatIsSortedByItemIsNoOverlap`).
- **A reviewer (a model).** One repeated Shopify order had twice its units, since the subtotal made the copy a discount. An order whose type only its first row fills is now compared by its mapped fields (`TestOrderThatIsRepeatedWithASourceColumnIsRejected`).
