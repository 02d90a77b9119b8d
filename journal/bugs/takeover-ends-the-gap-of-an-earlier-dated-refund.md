# After a takeover, a sale's totals end the gap of a refund that is dated the day before

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A slow clock dates 12 returns on the day before their sales, and the gateway refuses them. After a takeover, the totals of the sales' day make it exact with 0 of 1,200 cents of refunds.
- **Cause.** [A lost entry](damaged-rejected-list-ends-a-refunds-gap.md) held only the gaps before its day, but a return revises a sale up to 24 hours after it.
- **Fix.** The days that a lost entry can revise end 24 hours after its own day, by the store's calendar.
- **Cost.** After a takeover or damage, the later of two unrelated gaps on adjacent days needs the earlier day's `transaction_count` too, also if that day is cleared. That widens [an open false flag](clearing-leaves-an-earlier-rejection-a-gap.md) by one day.
- **Test.** `gateway.TestTotalsOfASalesDayEndNoGapOfALostRefundOfTheDayBefore`
