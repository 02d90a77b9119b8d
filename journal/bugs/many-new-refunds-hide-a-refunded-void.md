# Many new refunds hide the booking of a refunded void

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A day has two refunded voids of 604 cents, and a takeover adds 12 late sales and 12 late returns. If those returns exceed 604 cents, the exact day has 604 cents less of both sales and refunds; its net sales are right, and no acked amount falls. If they are lower, the day stays a `gateway_replaced` gap without them.
- **Cause.** The [search for the booking](../decisions/prompt-voids-keep-their-booking.md) has 16 terms. Over 14, it runs only if an amount would fall. It then tries small subsets first, and by reading ends at 100,000 steps before the true one of 14 terms.
- **Considered, not built.** Searching in every case: among many terms a subset matches by chance.
- **Fix.** [The outboxes keep each booking](../decisions/outboxes-keep-verdicts.md), and the replay repeats it.
- **Still open** where no outbox has the booking: the lost gateway was of 0.5.0, the outboxes use protocol 1, the store has no lanes, or over about 200 later voids have displaced it. Two equations with unknown new sales and new refunds do not determine the voids.
- **Tests.** `gateway.TestTakeoverKeepsARefundedVoidBesideManyNewRefunds`, `gateway.TestTakeoverAddsManySmallRefundsBesideARefundedVoid`, `gateway.TestRandomTakeoversKeepTheBookingOfEachVoid`; for the open case, `gateway.TestReplayWithoutVerdictsKeepsARefundedVoidBesideManyNewRefunds`
