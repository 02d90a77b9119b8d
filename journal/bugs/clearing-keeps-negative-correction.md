# A cleared day lacked its replayed negative sales and voids

The fault checker found it: after a loss, a replay and a clearing, a day was `complete` without a saved sale whose total was negative. Without control totals that was permanent.

A correction of an unproven day may lower no measure, and the clearing ended the gap that showed the waiting correction.

A cleared day now releases a negative correction that its log explains:

| Correction | Condition |
|---|---|
| Sales | It adds footfall, and falls short by no more than the log's negative sales. |
| The void of a released sale | The shortfall is exactly some prompt voids, which then count as refunds. |
| Refunds paid | The shortfall is exactly some of the log's negative refunds. |

Counting cancelled sales toward the bound was rejected: every store has some, and a partial replay would then remove acked sales.
Any other negative correction still waits for totals, and the day stays unverified.

Tests: `gateway.TestClearedDayCountsAReplayedSaleWithANegativeTotal`, `gateway.TestClearedDayCountsAReplayedVoid`, `gateway.TestClearingOfAPartialReplayLowersNoSales`.
