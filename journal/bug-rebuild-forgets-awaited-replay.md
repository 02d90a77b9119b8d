# A rebuild forgot that a void awaits a replay (fixed later)

An independent tester (a model) found it. After a restore, a void refunds again what an adopted return has refunded, and its days are gaps. After a rebuild, true control totals made the sale's day exact with both refunds.

- **Cause:** A rebuild discarded `void_days` with the checkpoint, and `addVoidDay` skips a void that was received before the new horizon.
- **Fix:** A rebuild keeps `void_days` of a readable checkpoint, and each new quarantine inherits the entries whose original's day is still a gap. Noting every logged void instead would make gaps for those that the first gateway computed rightly.
- **Fix for a lost disk:** The summary does not have `void_days`. So the days from the sale to the void have the caveat `UNLINKED_RETURNS` while the replay is awaited, and the next disk adopts it.
- **Cost:** After that second fault, those days' refunds by sale date are inexact until they and the later days are replayed. No format changes.
- **Open:** That caveat leaves a sum over its whole range exact. The void's day is a gap only while its control totals differ from the whole void. Expected to fail: `gateway.TestTotalsWithTheWholeVoidDoNotEndItsAwaitedReplayAfterADiskLoss`.
- **Test:** `gateway.TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterARebuild`, `TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterADiskLoss`
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
