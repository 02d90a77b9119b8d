# After a recovery from CSV, a till's void never counted

**Found by** an independent tester (a model).

**Symptom.** The till voided a sale that the import had recorded under another id. Net sales were 291,240 for 290,205 cents, exact.

**Cause.** A void of an unknown id waits for its original, and is no gap.

**Fix.** Before each release, such a void makes gaps of the days with derived ids in its window. An import of the void, with an agreeing count, removes it ([rule](../decisions/derived-ids.md)).

**Failed attempts.** A check at the void's arrival would miss one that precedes the import.

**Tests.** `importer.TestTillsVoidOfAnImportedSaleIsAGapUntilItIsImported`.
