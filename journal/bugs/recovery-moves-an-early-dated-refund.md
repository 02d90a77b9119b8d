# A recovery moved a refund that was dated before its sale

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A slow till dated a return on the day before its sale. After a lost disk, the sale's day was proven and the earlier one was not. The sale's day lost its acked refund of 5,000 cents, and was exact.
- **Cause.** The ledger assumed that only later days can revise a day, although a refund may precede its sale by 24 hours.
- **Fix.** The two days after an unproven one are not known while their cells have more refunds by sale date than the log.
- **Failed attempt.** Testing the balance instead of the log's excess. A refund that is first booked on its own day also makes that negative, so ordinary days stayed flagged.
- **Not covered.** Such a return that was never acked leaves no trace. Flagging the first whole day of every replay would cover it.
- **Test.** `gateway.TestReplayKeepsARefundThatIsDatedOnTheUnprovenDayBeforeItsSale`
