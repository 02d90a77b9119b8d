# After a takeover, a sale's totals end the gap of a refund whose day was cleared

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 12 returns of day 2's sales are posted without a lane on day 6, and refused. The operator clears day 6, which leaves day 2 a gap. After a takeover, the totals of day 2 make it exact with 0 of 1,200 cents of refunds.
- **Cause.** Only the lost disk had `cleared_refund_days`. The successor made a gap wait only for later days that are still `rejected_transactions` gaps.
- **Fix.** Each cleared day, adopted or inherited from an outbox, counts as an evicted void of the lost gaps in the window before it. Those end by a clearing, or once totals with `transaction_count` verify the cleared day.
- **Rejected.** The tester's rule, that only a clearing ends such a gap. A cleared day stays listed for good, so an unrelated rejection before it could never become exact again. Agreeing totals of the cleared day are evidence that it lacks no refund.
- **Cost.** After a takeover, an unrelated rejection in the window before a cleared day needs that day's count too. That widens [an open false flag](clearing-leaves-an-earlier-rejection-a-gap.md) to clearings that precede the takeover.
- **Tests.** `gateway.TestTakeoverKeepsTheGapOfAClearedRefundsSale`, `gateway.TestRandomLossesKeepTheGapOfARefusedRefundsSale`
