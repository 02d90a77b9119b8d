# Many new refunds hide the booking of a refunded void

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A day has two refunded voids of 604 cents, and a takeover adds 12 late sales and 12 late returns. If those returns exceed 604 cents, the exact day has 604 cents less of both sales and refunds; its net sales are right, and no acked amount falls. If they are lower, the day stays a `gateway_replaced` gap without them.
- **Cause.** The [search for the booking](../decisions/prompt-voids-keep-their-booking.md) has 16 terms. Over 14, it runs only if an amount would fall. It then tries small subsets first, and by reading ends at 100,000 steps before the true one of 14 terms.
- **Considered, not built.** Searching in every case: among many terms a subset matches by chance.
- **Fix.** [The outboxes keep each booking](../decisions/outboxes-keep-verdicts.md), and the replay repeats it.
- **Second fix,** for a replay without those. The search keeps one subset for each sum that can still reach zero, so a subset of almost all terms is as cheap as one of a few. It can also show that the log's refunds alone do not explain the adopted ones, and that proof replaces the limit of 14 terms.
- **Still open.** If some of the refunds do sum to the adopted ones, or there are over 100,000 partial sums, the voids keep the booking of the replay. The net sales are the same. Marked: `gateway.TestReplayKeepsARefundedVoidBesideEqualRefunds`.
- **Tests.** `gateway.TestTakeoverKeepsARefundedVoidBesideManyNewRefunds`, `gateway.TestTakeoverAddsManySmallRefundsBesideARefundedVoid`, `gateway.TestRandomTakeoversKeepTheBookingOfEachVoid`, `gateway.TestReplayKeepsARefundedVoidBesideManyNewRefunds`, `gateway.TestReplayWithoutVerdictsAddsManySmallRefundsBesideARefundedVoid`, `balance.TestPaidSubsetOfAnySizeIsFound`.
