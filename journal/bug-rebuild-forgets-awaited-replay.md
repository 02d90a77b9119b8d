# A rebuild forgot that a void awaits a replay (one case is open)

An independent tester (a model) found it. After a restore, a void refunds again what an adopted return has refunded, and its days are gaps. After a rebuild, true control totals made the sale's day exact with both refunds.

- **Cause:** A rebuild discarded `void_days` with the checkpoint, and `addVoidDay` skips a void that was received before the new horizon.
- **Fix:** A rebuild keeps `void_days` of a readable checkpoint, and each new quarantine inherits the entries whose original's day is still a gap. Noting every logged void instead would make gaps for those that the first gateway computed rightly.
- **Cost:** None, and no format changes.
- **Open:** The summary does not have `void_days`, so they are lost with the disk or with an unreadable checkpoint. Expected to fail: `gateway.TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterADiskLoss`.
- **Test:** `gateway.TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterARebuild`
