# One cancellation posted a recovered hour late

An independent tester (a model) followed the recovery procedure. All totals agreed, yet 20% of a day was posted to the next, because one sale of the hour that the lost gateway had held back was voided.

A correction leaves alone only with a whole reserve, and any cancellation in its hour discarded the reserve.

If no adopted cell holds a sale of that hour, the gateway now counts its remaining buyers in the log, and releases the correction if `k` remain.
A reserve that is only a part of its hour is still discarded: the log does not show which lines it held, so its buyers cannot be counted. That moves one small cell.

Test: `gateway.TestLostReserveOfAWholeHourLeavesIfItKeepsEnoughBuyers`.
