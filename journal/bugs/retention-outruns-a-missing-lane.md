# Retention deleted the sale of a missing lane's refund

- **Found by** an independent tester (a model), by reading.
- **Symptom.** Under a window of 4 days, a relay confirmed the void of a sale that was 3 days old, and delivered it 5 days later. The void had no effect, and every day involved was exact. A return, or a void with lines, was booked on its own day instead of its sale's.
- **Cause.** A lane's line is judged by its confirmation time, but raw data is deleted by the gateway's clock.
- **First fix, undone.** The deletion waited for the missing lane. That [kept raw data without bound](missing-lane-keeps-raw-data.md).
- **Fix.** If a lane's new refund has no original, and its window at the confirmation has deleted transactions, the original's id is listed as rejected. Those deleted days are gaps until the original arrives or they are cleared, since their control totals do not count the refund. The refund itself is recorded as before, so its verdict is the same in a replay.
- **Considered and rejected.** Rejecting the refund: net sales would lack it, and a resubmission would end the gaps. A mark without an entry: a sale that another late lane delivers next would not end it.
- **Cost.** The figure of the sale's day stays without the refund, and is flagged. [Hashes of the deleted ids](late-lane-flags-deleted-days-for-an-unknown-receipt.md) keep the return of an unknown receipt from flagging.
- **Tests.** `gateway.TestLateRefundOfADeletedSaleFlagsItsDay`, `gateway.TestLateRefundOfARetainedSaleFlagsNothing`, `gateway.TestPromptRefundOfAnUnknownIDFlagsNothingInAReplay`
