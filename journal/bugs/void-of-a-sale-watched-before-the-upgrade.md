# A till's void of a sale that 0.5.0 watched was lost

**Found by** an independent tester (a model), before the release.

**Symptom.** After the upgrade a till voided a watched sale under its own id. The sale's day stayed exact with the sale.

**Cause.** Every timely record of 0.5.0 was taken for the refund's own source.

**Fix.** The upgrade notes the days with a lane whose ids are all spelled as a watcher spells them. A refund flags those unless [its source has that series](../decisions/series-of-unmarked-ids.md), or its original's id is spelled so.

**Rejected.** Flagging every unmarked day would flag each store for one window. One id of the derived form is too little: a till's `lane3-20270104-1000` has it, while its `lane3-20270104-0999` does not.

**First fix.** Any refund whose own id or original's id looked derived was excused, so a void of a plain number from another lane was lost.

**Tests.** `gateway.TestVoidWithAPlainNumberFlagsTheDayOfAnUnmarkedWatchedSale`, `gateway.TestTillsVoidOfAnUnmarkedImportFlagsItsDay`, `gateway.TestTillWithTheSpellingOfAWatcherKeepsItsUnmarkedDaysExact`.
