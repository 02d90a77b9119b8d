# A till's restored outbox claimed the time that it had lost

- **Found by** an independent tester (a model).
- **Symptom.** A till and the active gateway failed at noon, and the till returned to that morning's backup. The standby took its claim as proof, and deleted 60,000 acked cents from an exact day. A till that had been offline since the backup lost its sales with no flag.
- **Cause.** Only a cursor that was ahead showed a rollback, and the standby had none.
- **Fix.** The outbox saves the creation time of its high-water mark. Another one means a copy, which covers only the time since it was opened. That file changes at each commit, so a tool that skips unchanged files replaces it too. A gateway's next batch from a lane also ends a sign-off at its start, not at the current time.
- **Tried and rejected.** Publishing each cursor with the summary, as the tester suggested. It misses the offline case, and a cursor changes with each basket.
- **Cost.** Moving an outbox to another file system makes its day a gap, and the earlier days need totals after a takeover.
- **What remains.** A disk snapshot, or a restore that overwrites the files in place, keeps the creation time. Then only a cursor or the central cells show the loss.
- **Test.** `outbox.TestRestoredDirectoryDoesNotClaimTheLostTime`, `lane.TestOnlyASignOffCoversTimeAfterTheGatewaysClock`
