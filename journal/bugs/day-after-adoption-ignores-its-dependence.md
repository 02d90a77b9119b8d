# A day after the adoption was exact although its void depended on a lost one

The failover model found it with seed 787. A sale's first void was lost with an outbox, and its second void, two days later, then refunded it. That day was exact.

A day whose void refunds a sale of an unproven day is flagged, unless its group exists and was never flagged, which was taken to mean that the adopted cells had its refunds. This day followed the adopted version, and had a group with no balance.

The exception now needs a group that the adopted version had released, and no day after that version counts as released.

Test: `balance.TestUnreleasedGroupDependsOnAnUnprovenSaleDay`.
