# After a restore, a return may not revise its sale's day (partly open)

- **Found by** an independent tester (a model). By sale date, two exact days are wrong by the refund. Their sum, and both days by return date, are right.
- **Cause.** A new return's sale is only in the adopted cells, until its day is replayed. For a quarantined return, sums do not show which one was unreleased.
- **Fix, for a new return.** A caveat makes refunds by sale date inexact from the first unreplayed day of the window to the return. A replay links the return and ends the caveat. Test: `query.TestReturnsOfAdoptedSalesAreNotExactBySaleDate`.
- **Cost.** Until that replay, a chain total of refunds or net sales over a part of those days is not exact either.
- **Considered.** Listing every possible sale day as posted late would join 30 days, so that a later restore could verify none without a replay of all. Comparing refunds by sale day had counted some twice (gateway-restore.md).
- **Open, for a quarantined return.** Expected to fail: `gateway.TestReplayedReturnRevisesTheDayOfItsSale`
