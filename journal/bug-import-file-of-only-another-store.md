# Import: another store's file counted if its till value was this store's chain id

- **Found by** a model, by reading the code.
- **Symptom.** With `stores: {"7": "12"}`, a file with only the rows of till store 12 was recorded for chain store 12.
- **Cause.** The [earlier fix](bug-import-till-value-equals-chain-id.md) required both values in one import.
- **Fix.** The mapping alone shows that the tills have their own numbering.
- **Cost.** Such a mapping must list the chain id for files that use it.
- **Test.** `importer.TestFileWithOnlyTheChainIDNeedsAMappingIfTillsHaveOtherNumbers`
