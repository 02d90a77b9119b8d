# Import: another store's rows counted if its till value was this store's chain id

- **Found by** an independent tester (a model).
- **Symptom.** With `stores: {"7": "12"}`, the rows of till store 12 counted for chain store 12 too.
- **Cause.** The chain id always named the store, although the mapping showed that the tills have their own numbering.
- **Fix.** An import that has both values is refused until the mapping lists both, if they differ only in their digits. Dropping the implicit name would have skipped the rows of a till that writes both spellings.
- **Cost.** One more entry in such a mapping.
- **Test.** `importer.TestTillValueThatEqualsTheChainIDNeedsAMapping`
