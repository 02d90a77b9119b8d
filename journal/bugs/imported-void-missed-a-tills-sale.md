# An imported void of a till's sale left the sale's day exact

**Found by** an independent tester (a model).

**Symptom.** A till had posted a day under its own ids. A later import voided one of those receipts by its derived id. The void waited, and the sale's day stayed exact without it.

**Cause.** A waiting void flagged the days on which its original can have an id of the other origin, but only if the till had sent the void.

**Fix.** An imported void that waits flags the date in its original's id, or its correction window if the id has none. Only days with ids of another origin are flagged.

**Tests.** `importer.TestImportedVoidOfATillsSaleFlagsItsDay`. A [return](return-missed-a-sale-of-another-origin.md) had the same cause.
