# The void of a conflict beyond the id limit voided the first sale

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Once conflicts of 65,536 ids had been resolved, cleared or evicted, the void of a further one voided the earlier sale with that id, without a flag.
- **Cause.** A full `RemovedConflicts` dropped an id without a mark. So did an id with 16 conflicts.
- **Fix.** A conflict past either limit widens a range of times, which the ids with the same low 16 bits of their hash share. A void that may mean a conflict in that range is rejected.
- **Considered and rejected.** One range for all ids: it would reject nearly every void of the store.
- **Cost.** Past the limit, a valid void can be a `conflict` because of another id. A return replaces it.
- **Wrong guess.** The test's first version passed, because day 0 was unverified as the store's first day.
- **Tests.** `gateway.TestVoidOfARemovedConflictBeyondTheIDLimitKeepsTheFirstSale`, `gateway.TestVoidOfARemovedConflictBeyondTheLimitOfItsIDKeepsTheOwner`
