# After a restore, a corrected store id kept every past total partial

- **Found by** an independent tester (a model).
- **Symptom.** The removed id was behind for its whole history, `status` did not list it, and `clear-gaps` found nothing to clear.
- **Cause.** Accepting a restore makes a removed store expected, and a clearing needed a version. A removal also marked its stores whenever any other store was unavailable.
- **Fix.** A removed store can have clearings for version 0. Its days up to the last of them are a gap, which they clear as usual. A removal judges each store by its own availability.
- **Cost.** Those days are `complete`, and never exact. An aggregator of an earlier release still lists the store as behind. Revoking a mistyped id before a backup avoids all of it.
- **Tried and rejected.** Taking a store that is removed and empty in the backup for retired: its gateway can have synced for the first time since.
- **Test.** `cases.TestDaysOfARemovedStoreWithoutAStateCanBeCleared`, `cases.TestStoreThatIsRemovedBesideAnUnavailableOneLeavesNoTrace`
