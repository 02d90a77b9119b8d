# A replay changed a cancellation into a refund, or the reverse

The project had noted both directions, and two independent testers (models) reproduced them. A replay before a new gateway's first sync, with a release between a sale and its void, raised sales and refunds by 50,000 cents. A takeover turned 12 refunded voids into cancellations. Both days were exact.

The correction made the cells equal the log, and the log booked each void by the order of the replay.

The ledger now [keeps the booking of the adopted cells](../decisions/prompt-voids-keep-their-booking.md).

Tests: `gateway.TestTakeoverKeepsARefundedVoidARefund`, `gateway.TestReplayBeforeTheFirstSyncKeepsACancelledSaleCancelled`.
