# After damage to the rejected list, a sale's totals end the gap of its rejected refund

- **Found by** an independent tester (a model), on real processes. 0.5.0 has it too.
- **Symptom.** 12 returns of day 2's sales are rejected on day 6, so both days are gaps. One byte of the file `rejected` is flipped. The totals of day 2 then make it exact with 0 of 1,200 cents of refunds, while day 6 is still a gap.
- **Cause.** Recovery kept the days of the lost entries, but not that one day waits for another. Only a takeover rebuilt that, and only for days with lanes.
- **Fix.** After damage to that file or to the log, each such gap counts as an evicted void of the gaps in the window before it. So does each [cleared day](takeover-ends-the-gap-of-a-cleared-refund.md).
- **Tried.** One rule for damage and takeovers, with every lost entry as a possible void. After a takeover, amounts alone then no longer ended the gaps of a reported return, which a test requires. Lanes replay their voids, so takeovers kept their rule, until [a refused direct void](takeover-ends-the-gap-of-a-refused-void.md) disproved that.
- **Cost.** After such damage, unrelated gaps within one window wait for the `transaction_count` of the later day. A clearing of the later one leaves the earlier one to a clearing.
- **Not reproduced.** The tester also suspected that the damage loses the removed conflicts. The log has their times: `gateway.TestVoidOfAConflictKeepsTheFirstSaleAfterDamageToTheRejectedList` and `gateway.TestVoidOfARemovedConflictKeepsTheFirstSaleAfterDamage` pass without a change.
- **Tests.** `gateway.TestTotalsOfASalesDayEndNoGapOfALostRejectedRefund`, `gateway.TestTotalsWithoutACountEndNoGapOfALostRejectedVoid`, and `gateway.TestRandomLossesKeepTheGapOfARefusedRefundsSale`, which orders a clearing, a sync, a takeover and damage at random.
