# An imported void of a till's sale left the sale's day exact

**Found by** an independent tester (a model).

**Symptom.** A till had posted a day under its own ids. A later import voided one of those receipts by its derived id. The void waited, and the sale's day stayed exact without it.

**Cause.** A waiting void flagged the days on which its original can have an id of the other origin, but only if the till had sent the void.

**Fix.** An imported void that waits flags the date in its original's id, or its correction window if the id has none. Only days with a till's ids are flagged, so the checkpoint counts each day's derived ids.

**Open.** An imported return of such a sale is booked on its own day, as a till's return of an imported sale is. Both need a link between the two ids of a receipt, which no log has.

**Tests.** `importer.TestImportedVoidOfATillsSaleFlagsItsDay`, and `importer.TestImportedReturnOfATillsSaleFlagsItsDay`, which is marked as a known bug.
