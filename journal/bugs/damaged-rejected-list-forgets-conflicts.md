# A damaged rejected list forgot its conflicts

- **Found by** an independent tester (a model), before the release.
- **Symptom.** After one flipped bit in `rejected`, the void of a conflict refunded the earlier sale with that id: 2,000 of 52,000 cents, exact.
- **Cause.** Only that file knew the times of conflicts. The log had only the entries that no snapshot had taken, and recovery read only its waiting voids.
- **Fix.** The log gets the id's hash and the time of every conflict, and a start without the file recovers them as removed conflicts.
- **Considered and rejected.** Logging whole entries: a flood of conflicts would be written twice.
- **Test.** `gateway.TestVoidOfAConflictKeepsTheFirstSaleAfterDamageToTheRejectedList`
