# An offline restart hid the return to a snapshot

- **Found by** an independent tester (a model).
- **Symptom.** A gateway returned to a snapshot, recorded more than it had lost, restarted and connected. Its day was exact with 5000 of 7000 cents.
- **Cause.** The [log mark](../decisions/log-mark.md) was compared with the log at the start of the current process.
- **Fix.** The checkpoint keeps the end of the log at the first start since the last claim.
- **Rejected or failed.** I first saved it only beside `unverified_since`. That stays unset if a manual clock has not moved, so the unit test passed and the run on real processes did not. My second condition saved it again in the claim's own commit, which made each later restart a snapshot; the power-loss test caught that.
- **Test.** `gateway.TestLogMarkRevealsASnapshotAfterOfflineRestarts`
