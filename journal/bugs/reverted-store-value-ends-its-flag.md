# Setting a till's store value back ended the flag of its skipped sales

**Found by** a developer (a model), as the cost of [an earlier fix](export-of-concurrent-stores-is-unreadable.md). An independent tester (a model) showed it on real processes.

**Symptom.** A till wrote an unlisted store value for 20 minutes, and the operator set it back. The relay's error ended, and the day was exact with 40,000 of 60,000 cents.

**Cause.** A record of this store after the unlisted value passed for evidence that the value was another store's.

**Fix.** No later record ends the doubt: [the mapping must list each skipped value](../decisions/unlisted-store-values.md). The file's position keeps the value, also across a restart. That file has the cost.

**Test.** `watch.TestStoreValueThatChangesBackWaitsForTheMapping`.
