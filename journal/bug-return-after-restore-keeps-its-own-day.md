# After a restore, a return may not revise its sale's day

- **Found by** an independent tester (a model). By sale date, two exact days are wrong by the refund. Their sum, and both days by return date, are right.
- **Cause.** A new return's sale is only in the adopted cells, until its day is replayed. For a quarantined return, sums do not show which one was unreleased.
- **Fix, for a new return.** A caveat makes refunds by sale date inexact from the first unreplayed day of the window to the return. A replay links the return and ends the caveat. Test: `query.TestReturnsOfAdoptedSalesAreNotExactBySaleDate`.
- **Cost.** Until that replay, a chain total of refunds or net sales over a part of those days is not exact either.
- **Considered.** Listing every possible sale day as posted late would join 30 days, so that a later restore could verify none without a replay of all. Comparing refunds by sale day had counted some twice (gateway-restore.md).
- **Fix, for a quarantined return.** The excess is still found by day of payment, so nothing counts twice. The quarantine also keeps its difference from the cells by sale date. Over the latest days that the disk has whole, those differences are the errors, and if they sum to zero the refunds move between day cells. Until then the day of payment gets the same caveat. A rebuild had this bug too.
- **Cost.** Two checkpoint fields. An earlier release's quarantine moves nothing, and the excess that it has already booked has no caveat. A second restore makes an outstanding caveat permanent.
- **Tests.** `gateway.TestReplayedReturnRevisesTheDayOfItsSale`, `TestQuarantinedReturnMovesToTheDayOfItsSale`, `TestQuarantinedReturnOfAnUnreplayedSaleIsInexactUntilThatReplay`, `TestRebuildKeepsAWithheldReturnOnTheDayOfItsSale`
