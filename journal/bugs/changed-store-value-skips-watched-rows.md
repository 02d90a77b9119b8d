# A journal whose store value changed was skipped without a flag

**Found by** an independent tester (a model), by reading, and reproduced in a test.

**Symptom.** After a store was renamed at the till, the later records of its journal counted as another store's, and their days were exact.

**Cause.** Only a file without any record of this store was refused.

**First fix.** A journal was unreadable if ten or more of its receipts were all this store's, and an unlisted value then continued a lane's numbers. That missed restarted numbers and short files.

**Second fix.** It was unreadable while its first unlisted value began at or after this store's last record, within 10 minutes, and no record of this store had followed on that lane. That missed a change in a journal that already had other stores, a change of one lane, and a value that changed back. It also failed the whole read at first, so a valid export of two stores recorded no sale, as an independent tester (a model) found.

**Fix.** No order of records tells the two cases apart, so [the mapping must list each skipped value](../decisions/unlisted-store-values.md).

**Also found**, by reading: the flag began on the day before the file's arrival, so skipped records of earlier days stayed exact. It now begins on the day of the earliest one in the correction window.

**Cost.** An export with an unlisted other store is flagged. The marked test that expected it to be exact is now a case of `watch.TestExportOfListedStoresIsRecordedInAnyOrder`, with that store listed.

**Tests.** `watch.TestChangedStoreValueInAJournalOfTheWholeChainIsNoticed`, `watch.TestStoreValueThatChangesBackWaitsForTheMapping`, `watch.TestUnlistedStoreValueMakesGapsFromTheDayOfItsRecord`, `watch.TestOwnReceiptsBeforeAnUnlistedStoreValueAreSaved`, and the step `change store value` of the random histories.
