# A journal whose store value changed was skipped without a flag

**Found by** an independent tester (a model), by reading, and reproduced in a test.

**Symptom.** After a store was renamed at the till, the later records of its journal counted as another store's, and their days were exact.

**Cause.** Only a file without any record of this store was refused.

**First fix.** A journal was unreadable if ten or more of its receipts were all this store's, and an unlisted value then continued a lane's numbers. That missed restarted numbers and short files.

**Fix.** It is unreadable while its first unlisted value begins at or after this store's last record, within 10 minutes, and no record of this store has followed on that lane. A chain's file that is ordered by store goes back in time there, and one that is ordered by time resumes. The position stays, so a corrected mapping loses nothing.

**Not chosen.** Refusing each unlisted value: a file of the whole chain is valid input.

**Cost.** A chain's journal that begins with this store waits for its next record. If none comes, the mapping must list that other store.

**Regression.** The check failed the whole read, so a valid export with this store's receipts and then another's recorded no sale. An independent tester (a model) found it. This store's receipts are now saved, and the file stays unreadable.
Its day is flagged until the mapping lists the other store: with `S2` as the store's new value, the same bytes lack sales. A relay's catalog has only its own store, so it cannot recognize the id. `watch.TestExportOfTwoStoresThatTradeInTurnIsRecorded` is marked.

**Open.** In a journal that has had other stores, a changed value looks like a store that opens after this one has closed. `watch.TestChangedStoreValueInAJournalOfTheWholeChainIsNoticed` is marked.

**Tests.** `watch.TestJournalThatContinuesUnderAnotherStoreValueWaitsForTheMapping`, `watch.TestOwnReceiptsBeforeAnUnlistedStoreValueAreSaved`.
