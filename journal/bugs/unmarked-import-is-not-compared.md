# An import from before 0.6.0 is not compared with tills' lines (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A sale that was imported from CSV or POSLog before 0.6.0 counts twice if its till sends it too. Control totals flag the day. A till's void of a sale that was imported from CSV or POSLog before 0.6.0 leaves the sale's day exact.
- **Cause.** Records of 0.5.0 do not say that their ids are derived.
- **Test.** `importer.TestResentSaleOfAnUnmarkedImportCountsOnce`, `importer.TestTillsVoidOfAnUnmarkedImportFlagsItsDay`, expected to fail.
