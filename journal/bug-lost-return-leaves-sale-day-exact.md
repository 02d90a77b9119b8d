# A return that is lost with the disk left its sale's day exact (fixed later)

An independent tester (a model) found it. A saved return waited for its batch when the disk was lost. Only its own day became a gap. In a load with recoveries, 15 of 90 seeds had an exact day with too high net sales.

- **Cause:** A refund revises its sale's day, and a loss listed only the days on which the lost transactions were dated.
- **Fix:** The caveat `LOST_RETURNS` makes refunds by sale date inexact over the correction window before each day of a lost disk, a damaged log or a fenced gateway. It ends when control totals end that day's gap. Sales, and refunds by return date, stay exact.
- **Rejected:** `has_pending_returns` alone misses a return that arrives after the last release. The sale days of the pending returns would disclose withheld baskets. `UNLINKED_RETURNS` would reach older aggregators, but the next restore makes it permanent.
- **Cost:** Until the control totals arrive, or for good after a clearing, net sales of up to a window of days are complete and not exact. An aggregator of an earlier release ignores the caveat.
- **Open:** A store that has never reported a refund gets no caveat, so its first one can be lost unnoticed within an hour. The central state equals that of a store without refunds, whose earlier days must stay exact. Expected to fail: `gateway.TestFirstRefundOfAStoreThatIsLostBeforeAnyReleaseIsReported`.
- **Tests:** `gateway.TestLostReturnMakesTheDayOfItsSaleInexactUntilItIsReplayed`, `TestReturnThatADamagedLogLosesMakesTheDayOfItsSaleInexact`, `TestClearedLossKeepsTheDayOfALostReturnsSaleInexact`, `query.TestLostReturnsAreNotExactBySaleDate`
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
