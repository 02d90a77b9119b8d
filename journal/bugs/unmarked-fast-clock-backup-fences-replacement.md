# A fast clock's backup without a mark fences its replacement

- **Found by** an independent tester (a model), who saw that the test of [a fix](fast-clock-backup-fences-replacement-later.md) had lost its original input.
- **State.** Open.
- **Symptom.** The aggregators are restored from a backup whose gateway had a fast clock, after the true time has passed it. The replacement gateway is fenced until a restart.
- **Cause.** The fix needs `is_clock_ahead`, which a backup lacks if 0.5.0 wrote it, or if the aggregator had the same wrong clock. A true successor then has the same epoch order, times and history.
- **Test.** `uplink.TestBackupOfAnUnmarkedFastClockDoesNotFenceTheReplacementLater`
