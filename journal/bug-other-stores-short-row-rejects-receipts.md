# Another store's short row rejected this store's receipts

- **Found by** an independent tester (a model).
- **Symptom.** In a file without trailing empty fields, an unmapped store's row with an unknown type rejected its neighbors.
- **Cause.** Every invalid short row was taken to have a shifted store column. This was a fault of the fix for lost fields.
- **Fix.** The row is skipped if an intact row of the file has the same store value.
- **Cost.** A store that has only invalid short rows must still be listed in `stores`.
- **Failed attempt.** A value inherited under `first_row_columns` first counted too, which hid a shifted row. The ledger test showed it.
- **Test.** `importer.TestInvalidShortRowOfAnotherStoreIsSkipped`
