# A store that is removed after its loss was accepted is not expected

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** A store traded only after the backup. After a restore, `clear-gaps` and its removal, the answer was complete and exact with 130,189 of 255,659 cents.
- **Cause.** Accepting a loss sets `has_history` only for a store that is already removed. A later removal finds no sales, and ignores `accepted_epoch`.
- **Fix.** A removed store with an `accepted_epoch` has history.
- **Cost.** Past totals of such a store stay partial, as in the other order.
- **Test.** `cases.TestStoreRemovedAfterItsLossWasAcceptedIsExpected`
