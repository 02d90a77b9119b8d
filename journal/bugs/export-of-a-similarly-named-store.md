# The export of a similarly named store is imported (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** An export with only the rows of store `010` is imported at store `10` without an error.
- **Cause.** Store values match without leading zeros, and a bundle has no other store's id.
- **Test.** `importer.TestExportOfASimilarlyNamedStoreAddsNoSales`, expected to fail.
