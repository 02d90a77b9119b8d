# An import from before 0.6.0 was not compared with tills' lines

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A sale that 0.5.0 had imported from CSV or POSLog counted twice if its till sent it too, which control totals showed. A till's void of it left its day exact.
- **Cause.** Records of 0.5.0 do not say that their ids are derived.
- **Fix.** The upgrade notes the records that an import can have written, and they are compared as imported ones are. See [the decision](../decisions/derived-ids.md), which also has what remains.
- **Checked** with the built 0.5.0: it imported 60 sales; after the upgrade their 60 copies were duplicates, and a void flagged the day.
- **Test.** `gateway.TestResentSaleOfAnUnmarkedImportCountsOnce`, `gateway.TestTillsVoidOfAnUnmarkedImportFlagsItsDay`. Their first versions imported JSON Lines with no upgrade, which no fix could tell from a till's.
- **Ids with letters,** as under `receipt_scope: store`, were left out at first: treating them as imported flagged two recorded directories of ordinary tills. They now count [by their series](../decisions/series-of-unmarked-ids.md). `gateway.TestTillsVoidOfAnUnmarkedImportWithLettersFlagsItsDay`.
