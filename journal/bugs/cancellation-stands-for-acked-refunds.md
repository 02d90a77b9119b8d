# A cancellation stood for acked refunds

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A takeover deleted, without a flag, returns that no outbox had, such as those imported before 0.6.0, if their day was still open and had cancellations of at least their amount.
- **Cause.** The lost gateway may have booked a cancellation as a refund, so the sum of the cancellations counted as possible refunds.
- **Fix.** A void is refunded whole. Lanes prove such a day only if some of its voids and refunds equal the adopted refunds in cents and units.
- **Considered and rejected.** Marking the open days at the upgrade: every later takeover would need their totals. Ruling voids out by each hour's footfall: a reserve or a folded category takes sales out of most hours.
- **Cost.** If the search of 100,000 steps misses a true subset, [the day and the window before it are flagged](takeover-flags-a-busy-day-with-refunded-voids.md) until it has control totals. The checkpoint has one amount for each refund of an unproven day.
- **Still open.** Lost returns that equal such a subset, which is likelier the more voids and refunds the day has. A refunded void of that amount, beside an equal withheld sale, gives the same cells and the same replay. It occurs on ordinary days, since a void that would break the reserve is a refund, so a flag for both would flag clean takeovers.
- **Tests.** `gateway.TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas`; for the open case, `gateway.TestEqualCancellationDoesNotStandForAckedRefunds`
