# An evicted return whose original id was not parsed leaves imported history exact

Open.

- **Found by** an independent tester (a model), on real processes. A regression of d4fa3375e, whose parent's flag was incidental. 0.5.0 is wrong too.
- **Symptom.** Returns are rejected as truncated, or for an unknown `type`. After their eviction, their sales are imported with agreeing totals. That day is exact without 12 returns. So it is before the eviction.
- **Cause.** `buildEntry` has no `OriginalID` for these lines, and `evictEntries` takes such an entry for no refund.
- **Proposed,** not built. Put a day in `RefundFreeDays` only if its entries are known sales or have a known original. By reading, the entry of a malformed sale stores no type, so that needs a new field, or [malformed sales flag history again](evicted-sale-makes-gaps-of-imported-history.md). Extracting `original_id` from a malformed line would cover unexpired entries too.
- **Test.** `gateway.TestEvictedReturnWithAnUnparsedOriginalFlagsImportedHistory`, marked.
