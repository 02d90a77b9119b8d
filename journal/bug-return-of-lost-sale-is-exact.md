# Returns of a lost day's sales made a later day exact and wrong

- **Found by** an independent tester (a model). After a restore, 15 returns of lost sales were booked on their own day, whose net by sale date was exact and 15,000 cents low.
- **Cause.** The `UNLINKED_RETURNS` caveat required an uncleared day whose adopted cells differ from the log. Unacked sales are in no cell, and a clearing does not bring any back.
- **Fix.** The caveat also follows from each `gateway_replaced`, `damaged_log` or `second_gateway` gap in the return's window, cleared or not. The checkpoint keeps those days in the optional `lost_sale_days`.
- **Cost.** Within the window after such a day, any return that names an unknown sale makes refunds by sale date inexact back to it.
- **Failed attempt.** A restore took each cleared gap for a loss, so a cleared rejection made 30 days inexact. An independent tester (a model) found it. It now takes those within a `LOST_RETURNS` caveat. The same tester found that the deletion of a gap day's raw data made the caveat permanent, although control totals could still verify that day.
- **Open.** An unacked day that was cleared under an earlier release is not in `lost_sale_days`. Nor is it after another restore, if the store had paid no refund before the loss: a summary does not say why a day was cleared. `gateway.TestRebuildKeepsAClearedLossOfAStoreWithoutRefunds`, expected to fail
- **Test.** `gateway.TestReturnOfAnUnackedLostSaleIsInexactUntilTheReplay`, `gateway.TestReturnOfALostSaleStaysInexactAfterAClearing`, `gateway.TestReturnOfAFencedGatewaysSaleIsInexact`, `gateway.TestRebuildTakesNoClearedRejectionForALoss`, `gateway.TestRebuildKeepsAClearedLoss`, `gateway.TestControlTotalsEndTheCaveatOfAGapDayWithoutRawData`
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
