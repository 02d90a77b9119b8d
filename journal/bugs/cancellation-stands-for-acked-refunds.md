# A cancellation stood for acked refunds

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A takeover deleted, without a flag, returns that no outbox had, such as those imported before 0.6.0, if their day was still open and had cancellations of at least their amount.
- **Cause.** The lost gateway may have booked a cancellation as a refund, so the sum of the cancellations counted as possible refunds.
- **Fix.** A void is refunded whole. Lanes prove such a day only if some of its voids and refunds equal the adopted refunds in cents and units.
- **Considered and rejected.** Marking the open days at the upgrade: every later takeover would need their totals. Ruling voids out by each hour's footfall: a reserve or a folded category takes sales out of most hours.
- **Cost.** If the search of 100,000 steps misses a true subset, [the day and the window before it are flagged](takeover-flags-a-busy-day-with-refunded-voids.md) until it has control totals. The checkpoint has one amount for each refund of an unproven day.
- **Second fix.** If the log's sales equal the adopted ones, the cells have no cancelled sale, so no cancellation stands for a refund. That rule held only on closed days. It now holds on each day of which the adopted version had every lane's lines and no doubt.
- **Third fix.** A refunded void, beside as many fewer new sales, gives the same cells and the same replay as lost returns of its amount. Complete verdicts tell the two apart, so [the outboxes now state from which day they are complete](../decisions/outboxes-keep-resolutions-and-deletions.md). On such a day a cancellation stands for a refund only if the net sales are equal.
  The first attempt let that statement expire with the replay's first day, so the flag ended at the next midnight. It also kept a gateway's own statement on its disk, which proves nothing after a failback with outboxes that save no doubts.
- **Still open** without complete verdicts, as when a standby takes over from a gateway of 0.5.0. A flag there would also hit each clean takeover that adds sales to a day with a refunded void, which `gateway.TestTakeoverKeepsARefundedVoidARefund` requires to be exact.
- **Tests.** `gateway.TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas`, `gateway.TestEqualCancellationDoesNotStandForAckedRefunds`, `gateway.TestEqualCancellationBesideNewSalesDoesNotStandForAckedRefunds`. Marked: `gateway.TestEqualCancellationWithoutVerdictsDoesNotStandForAckedRefunds`.
