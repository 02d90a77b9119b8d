# A replay saves a conflict before its id's owner (open)

- **Found by** a developer (a model), in the model of [repeated deliveries](repeated-delivery-saves-a-conflict.md) with machine faults. In a later run, 18 of 100 histories had more sales than the journal.
- **Symptom.** One lane reuses another's id, and the rejected sale is entered again under a new id. After a takeover it counts twice. Its day is flagged.
- **Cause.** Lanes are not ordered among each other. The successor gets the conflict first and saves it, and then rejects the owner, which the adopted cells already have. In the two traced histories, the successor's rejected list had the owner's day in place of the conflict's.
- **No fix was tried.** The successor would need the verdict of each unresolved conflict before its first batch, or would have to retract a saved sale.
- **Test.** `gateway.TestReplayOfAConflictBeforeItsOwnerCountsNoSaleTwice`, marked.
