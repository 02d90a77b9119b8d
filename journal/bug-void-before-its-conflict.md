# A void that arrived before its conflict stayed with the id's first owner

A model found it by reading. A till reused an id, and the second sale's void arrived before that sale. The first sale was refunded, the second counted, and after the resubmission both days were exact. The test also showed that the void of a resubmitted exchange spared its later parts.

- **Cause:** A void's original was chosen once, at its arrival. Parts were looked up under the suffixed id of the first.
- **Fix:** The log's content decides: a void means the latest saved transaction with its id before it. Saving the conflict undoes the effects on the first owner. Until then, the days of the owner, the conflict and the void are gaps. Parts are found by their sent id and time.
- **Cost:** Up to two more index lookups for each voided transaction. No format changes, so a void that an earlier release misapplied moves only if its receipt is sent again.
- **Test:** `gateway.TestVoidOfAConflictHasOneResultInEitherOrderOfArrival`
