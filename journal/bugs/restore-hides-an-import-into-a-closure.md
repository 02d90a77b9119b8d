# A restore hid an import into a closure

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Both tiers were restored to before an import into a closure day without transactions. That day stayed exact without the imported sales.
- **Cause.** A restore unverified no closure without raw data, although a gateway accepted history for it.
- **Fix.** One predicate serves both. A closure between days whose raw data is deleted takes no history until the chain file drops it, and a restore unverifies every other one.
- **Not chosen.** Unverifying all closures: a restart during a central loss would need totals for every Sunday of years.
- **Test.** `gateway.TestRestoreOfBothTiersFlagsALostImportIntoAClosure`, `gateway.TestHistoryOfAClosureBetweenDeletedDaysNeedsItsRemoval`
