# A void that overtook its sale left a permanent gap after a takeover

The failover model found it in 10 of its first 1,000 seeds, after two other fixes had met: a waiting void with negative lines became a gap, and a takeover no longer ended a gap of rejections.

Lanes are not ordered among each other, so such a void often waits for a sale in another lane. A takeover in that time adopted the gap, which the sale's arrival could not end.

A lane's void now becomes a gap only once every lane has reported its time. Until then the day has a missing lane, or has not ended.

Test: `gateway.TestNegativeVoidThatOvertakesItsSaleIsAGapOnlyAfterEveryLaneHasReported`.
