# Eviction of a rejected refund ended the gap of its sale's day

- **Found by** an independent tester (a model).
- **Symptom.** One window after a return or void was rejected, its sale's day turned exact: a net of 110,000 cents for 60,000.
- **Cause.** `evictEntries` kept only a set of days, which their own totals end. The totals of a sale's day do not count a later refund.
- **Fix.** Evicted refunds keep their days under their own day, until totals of that day count them.
- **Tried and considered.** Letting only a clearing end an evicted void's gap would leave a resent void no way to an exact day. A count that agrees only with the help of waiting voids is not accepted.
- **Test.** `gateway.TestTotalsOfASalesDayEndNoGapOfItsEvictedRefund`
