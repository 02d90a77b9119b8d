# Import: a row of column sums counted as an item

- **Found by** an independent tester (a model).
- **Symptom.** Under `first_row_columns`, a spreadsheet's last row of sums doubled the file's sales, and the day was exact.
- **Cause.** Only the word "total" marked a total, and any row without a number continued the last receipt.
- **Fix.** A row of only numbers, without a receipt number, a time or a category, rejects that receipt.
- **Cost.** An item that has neither a category nor any text is rejected too.
- **Test.** `importer.TestUnlabelledTotalRowIsNoItem`
