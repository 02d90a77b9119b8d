# A late void of a deleted return left the sale's day exact

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A sale on day 0 had a return on day 1, whose void was confirmed on day 4 and delivered on day 7. Days 1 and 4 were gaps. Day 0 was exact with the refund.
- **Cause.** A regression of [the retention bound](retention-outruns-a-missing-lane.md). The deleted ids had only each transaction's own hour. By reading, the day of the sale's void was missing too, also for a late return: that void refunds what the returns leave.
- **Fix.** While a lane is late, the gateway also keeps the links of the deleted returns and voids, as hashes and a day. Without the ids, a void flags the deleted days of a second window.
- **Considered and rejected.** Flagging a window on each side of the return: these gaps end only with a clearing, so they should be few.
- **Cost.** 16 bytes for each deleted refund, within the same 512 KiB.
- **Not covered.** Without the ids, as after an upgrade, the day of a retained void of the voided return's sale is not found. Its figure differs only by return date.
- **Wrong guess.** The random test first required a gap when only the sale was deleted. A retained return has its sale's day, so its void takes effect.
- **Tests.** `gateway.TestLateVoidOfADeletedReturnFlagsTheDayOfItsSale`, `gateway.TestRandomLateRefundsFlagEachDayThatTheyChange`
