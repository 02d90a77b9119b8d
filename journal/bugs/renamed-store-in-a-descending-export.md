# A renamed store's sales were skipped in an export with the newest row first

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** The store value of a file's only lane changed during the day, and the rows were in descending order of time. The day was exact with 30,000 of 60,000 cents.

**Cause.** An unlisted value above this store's first record passed for another store's, and ended the check for that file.

**Fix.** The order of records no longer counts: [the mapping must list each skipped value](../decisions/unlisted-store-values.md). That file has the cost.

**Test.** `watch.TestChangedStoreValueIsNoticedInAnUnorderedFile`, case `newest first`.
