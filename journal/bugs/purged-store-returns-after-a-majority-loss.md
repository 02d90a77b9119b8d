# A purged store blocked queries after a majority loss

- **Found by** an independent tester (a model), in the fix of [versions-fall-after-majority-loss](versions-fall-after-majority-loss.md). No release had it.
- **Symptom.** Two of three disks were lost. A purged store made every chain-wide query get 503, and after `clear-gaps` it left them inexact.
- **Cause.** The replicas refused each store whose last versions the survivor may have missed, also one that has never traded.
- **Fix.** Any state of a purged store is [final](rolling-restore-strands-retired-stores.md), as a restore already assumed.
- **Cost.** Its version can then fall, as in a restore. It has no sales.
- **Test.** `cases.TestPurgedStoreStaysUnexpectedAfterAMajorityLoss`.
