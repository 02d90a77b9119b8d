# The export of a similarly named store was imported

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** An export with only the rows of store `010` was imported at store `10` without an error.
- **Cause.** Store values match without leading zeros, and a bundle has no other store's id.
- **Fix.** The compiler marks each store whose id resembles another's. There a value must be the exact id, or be in the mapping. An existing chain gets the mark at its next `cluster apply`.
- **Not chosen.** Refusing padded values everywhere: many tills write `0010`. Adding the mark when a catalog is cut for one store: its entry is signed.
- **Test.** `importer.TestExportOfASimilarlyNamedStoreAddsNoSales`
