# An import recorded the rows of a store with a similar id

**Found by** an independent tester (a model).

**Symptom.** A chain had the stores `10` and `010`. Each imported the chain-wide export, and the sum was 120,000 for 60,000 cents, exact.

**Cause.** Store values were compared without case and leading zeros, and a bundle has no other store's id. The mapping could not list both spellings.

**Fix.** Two spellings of this store stop the import until `stores` lists both, and an exact key wins. A file that has only the other store's spelling needed [a mark in the catalog](export-of-a-similarly-named-store.md).

**Tests.** `importer.TestStoreValuesThatDifferInZerosOrCaseNeedTheMapping`.
