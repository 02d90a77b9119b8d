# The void of a conflict beyond the id limit voids the first sale (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Once conflicts of 65,536 ids have been resolved, cleared or evicted, the void of a further one voids the earlier sale with that id, without a flag.
- **Cause.** A full `RemovedConflicts` drops an id without a mark.
- **Control.** The test passed once with this change: one id fewer.
- **Wrong guess.** The test's first version passed, because day 0 was unverified as the store's first day.
- **Test.** `gateway.TestVoidOfARemovedConflictBeyondTheIDLimitKeepsTheFirstSale`, expected to fail.
