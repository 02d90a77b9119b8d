# An accepted loss was a gap for good once its promise was lost

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** After a later start on empty disks, every day of an intact gateway had a `restored_backup` gap.
- **Cause.** The gateway wrote in an epoch below the accepted one. This was a fault of the new field.
- **Fix.** Replicas promise at least the catalog's accepted epoch.
- **Cost.** None.
- **Test.** `cases.TestGatewayEndsAnAcceptedLossAfterThePromiseIsLost`
