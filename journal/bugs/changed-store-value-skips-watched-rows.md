# A journal whose store value changed was skipped without a flag

**Found by** an independent tester (a model), by reading, and reproduced in a test.

**Symptom.** After a store was renamed at the till, the later records of its journal counted as another store's, and their days were exact.

**Cause.** Only a file without any record of this store was refused.

**Fix.** A journal is unreadable if ten or more of its receipts are all this store's, and an unlisted value then continues a lane's numbers. Its position stays, so a corrected mapping loses nothing.

**Not chosen.** Refusing each unlisted value: a file of the whole chain is valid input.

**Cost.** A chain that numbers all stores' receipts in one series can have to list its other stores. A change that also restarts the numbers, or within a file's first ten receipts, looks like another store.

**Tests.** `watch.TestJournalThatContinuesUnderAnotherStoreValueWaitsForTheMapping`.
