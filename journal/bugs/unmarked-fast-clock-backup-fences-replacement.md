# A fast clock's backup without a mark fences its replacement

- **Found by** an independent tester (a model), who saw that the test of [a fix](fast-clock-backup-fences-replacement-later.md) had lost its original input.
- **State.** Open.
- **Symptom.** The aggregators are restored from a backup whose gateway had a fast clock, after the true time has passed it. The replacement gateway is fenced until a restart.
- **Cause.** The fix needs `is_clock_ahead`, which a backup lacks if 0.5.0 wrote it, or if the aggregator had the same wrong clock. A true successor then has the same epoch order, times and history.
- **Two histories.** Gateway B replaces A against empty aggregators, and is last acked at time T. Two days later it is granted an epoch over a restored backup of A's history, with a higher epoch, released through T and one day. In one history, A wrote it before T, with a fast clock, and is gone: B must continue. In the other, B was cut off at T, A returned with a right clock and took the store, and the backup followed: B must stop. B gets the same messages in both.
- **Considered** by a second developer (a model), by reading. The backup's earlier `recording_since` does not separate them, since both are A's history. A restart of B is the operator's statement of the first.
- **Test.** `uplink.TestBackupOfAnUnmarkedFastClockDoesNotFenceTheReplacementLater`
