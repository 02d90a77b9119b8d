# A rebuild forgets that a void awaits a replay (open)

An independent tester (a model) found it. After a restore, a void refunds again what an adopted return has refunded, and its days are gaps. After a rebuild, true control totals make the sale's day exact with both refunds.

- **Cause:** A rebuild discards `void_days` with the checkpoint, and `addVoidDay` skips a void that was received before the new horizon.
- **Not attempted:** There was no time. Noting every logged void would make gaps for those that the first gateway computed rightly.
- **Test:** `gateway.TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterARebuild` is expected to fail.
