# After a loss of all disks, `cluster apply` hid a deleted store

- **Found by** an independent tester (a model).
- **Symptom.** The answer was exact with 130,189 of 255,659 cents.
- **Cause.** The command compared with the old bundles, took the store for newly removed, and assigned `has_history` from the empty aggregators.
- **Fix.** The mark is only ever set. A store that is first deleted after such a loss has no version. The manual's `--confirm-removal` says that it has synced, so the flag sets the mark, unless the edit adds a store and may therefore correct an id.
  That includes a store which the old bundles' catalog lacks.
  Each aggregator also records in its bundle which stores have synced, and reports those that it has lost. Their removal sets the mark without the flag.
- **Open.** If the bundles' records are lost too, then without the flag, or beside a new store, the output directory, the chain file and the aggregators equal those of a mistyped id or of a store that was listed by mistake, whose removal must leave no trace.
- **Cost.** A store that never synced, and is deleted with the flag in an edit that adds none, keeps its days partial. Each aggregator reads its stores' versions once a second, and writes its bundle when a store first syncs.
- **Tried and rejected.** Marking every removal: a mistyped id would make all past totals partial for good. Taking the flag alone: scripts that always pass it could no longer correct an id.
- **Test.** `cases.TestInstalledBundlesShowThatARemovedStoreHadSynced`, `cases.TestStoreRemovedWithoutSalesLeavesNoTraceAfterALoss`, `cases.TestRemovedStoreThatTheOldBundlesLackIsExpected`, `cases.TestRemovedStoreStaysExpectedAfterALossAndApply`, `cases.TestStoreRemovedAfterALossIsExpected`, `operator.TestConfirmedCorrectionOfAnIDLeavesNoTrace`; `cases.TestStoreRemovedAfterALossWithoutConfirmationIsExpected`, expected to fail
- **Later.** [A redesign](stale-chain-files.md) replaced these rules, and the tests above lost their expected failures.
