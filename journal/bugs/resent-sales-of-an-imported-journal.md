# After a recovery from CSV, the sales that a till resent counted twice

**Found by** an independent tester (a model).

**Symptom.** The operator imported the journals in the evening, and the till resent its 60 unacknowledged sales in the morning: 610,470 for 512,460 cents.

**Cause.** The import derived other ids than the till's, and the gateway compared only ids.

**Fix.** The log marks derived ids. A till's line with the time and amounts of such a record is a duplicate on evidence, and otherwise a conflict ([rule](../decisions/derived-ids.md)).

**Tests.** `importer.TestResentSaleOfAnImportedJournalCountsOnce`, `importer.TestResentSaleWithItsShopperIsADuplicate`, `importer.TestResubmissionRecordsASaleThatOnlyResemblesAnImportedOne`.
