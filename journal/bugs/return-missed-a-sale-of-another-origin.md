# A return missed a sale with an id of another origin

**Found by** an independent tester (a model); the rejected case by the seeded test of two sources.

**Symptom.** A till returned a sale that had been imported from CSV, or an import returned a till's sale. The refund was booked on its own day, and both days stayed exact. If the refund was rejected, the sale's day became exact with its own totals.

**Cause.** An unknown original was taken for a sale that the gateway never had.

**Fix.** The days of other origins on which the original can be are unverified, with the return's own day, or gaps while the refund is rejected. See [the decision](../decisions/derived-ids.md).

**Failed attempt.** Marking only once the return's day is no longer withheld. A single return is withheld for days, and its sale's day stayed exact meanwhile.

**Found on rereading.** Every report of an import counted as derived, so a rejected JSON void flagged a window of the tills' own days. And a void that 0.5.0 had imported counted as a till's, which flagged the imported days at the upgrade. Reports and a watcher's gap lines now state their origin.

**Tests.** `importer.TestRejectedVoidFlagsOnlyTheDaysOfOtherOrigins`, `gateway.TestUnmarkedImportsOwnVoidFlagsNoDayAtTheUpgrade`, `importer.TestTillsReturnOfAnImportedSaleFlagsItsDay`, `importer.TestImportedReturnOfATillsSaleFlagsItsDay`, `gateway.TestReturnOfAnUnknownIDFlagsTheDaysOfOtherOrigins`, `importer.TestReceiptFromTwoSourcesCountsOnceOrIsFlagged`.
