# A cancellation stood for acked refunds

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A takeover deleted, without a flag, returns that no outbox had, such as those imported before 0.6.0, if their day was still open and had cancellations of at least their amount.
- **Cause.** The lost gateway may have booked a cancellation as a refund, so the sum of the cancellations counted as possible refunds.
- **Fix.** A void is refunded whole. Lanes prove such a day only if some of its voids and refunds equal the adopted refunds in cents and units.
- **Considered and rejected.** Marking the open days at the upgrade: every later takeover would need their totals. Ruling voids out by each hour's footfall: a reserve or a folded category takes sales out of most hours.
- **Cost.** If the search of 100,000 steps misses a true subset, [the day and the window before it are flagged](takeover-flags-a-busy-day-with-refunded-voids.md) until it has control totals. The checkpoint has one amount for each refund of an unproven day.
- **Second fix.** If the log's sales equal the adopted ones, the cells have no cancelled sale, so no cancellation stands for a refund. That rule held only on closed days. It now holds on each day of which the adopted version had every lane's lines and no doubt.
- **Still open.** Lost returns that equal such a subset, on a day that also gains sales. A refunded void of that amount, beside as many fewer new sales, gives the same cells and the same replay.
  [The outboxes' verdicts](../decisions/outboxes-keep-verdicts.md) tell the two apart only if they are complete. They are not after a gateway of 0.5.0, which is when this bug can occur, so a flag for both would flag clean takeovers in an upgrade.
- **Tests.** `gateway.TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas`, `gateway.TestEqualCancellationDoesNotStandForAckedRefunds`; for the open case, `gateway.TestEqualCancellationBesideNewSalesDoesNotStandForAckedRefunds`
