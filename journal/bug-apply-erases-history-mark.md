# After a loss of all disks, `cluster apply` hid a deleted store (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** The answer was exact with 130,189 of 255,659 cents.
- **Cause.** The command compared with the old bundles, took the store for newly removed, and assigned `has_history` from the empty aggregators.
- **Fix.** The mark is only ever set. Open: a store that is first deleted after such a loss, before a restore, looks like a mistyped id.
- **Cost.** None.
- **Tried and rejected.** Marking every removal: a mistyped id would make all past totals partial for good. No surviving file says whether the store had synced.
- **Test.** `cases.TestRemovedStoreStaysExpectedAfterALossAndApply`; `cases.TestStoreRemovedAfterALossIsExpected`, expected to fail
