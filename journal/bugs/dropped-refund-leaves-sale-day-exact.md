# A refund that a till dropped during a downtime left its sale's day exact

- **Found by** the author of [the fix for failed saves](unsaved-return-leaves-sale-day-exact.md) (a model), by reading.
- **Symptom.** Without `tills_retry`, only the day of the downtime was flagged, even after its totals showed the missing refund.
- **Fix.** In part. If the totals of an unverified day differ in refunds, or in the count of transactions other than sales, its window is unverified until that day is verified.
- **Relays.** An independent tester (a model) showed the same behind a relay that was down. The rule now covers the days of a lane's downtime. A lane that is only late is left out, since it delivers its refunds.
- **Privacy.** The first draft asked whether the totals have more refunds. A remote caller could have searched for a withheld refund with that sign, so only equality counts. Each of its three changes a day now tests the refunds apart from the other fields.
- **Cost.** If that refund is never sent, the window stays unverified.
- **What remains.** Before the totals arrive, an ordinary restart gives the same input. Flagging both would flag a window after every restart, and for good in a store that sends no totals. `gateway.TestRefundThatADowntimeDropsFlagsItsSaleWithoutTotals` is marked.
- **Failed attempt.** Flagging the revisable days after each downtime of 10 minutes or more passes the marked test. It fails 14 other tests of the package, which require that a downtime or a clock jump leaves the earlier days exact. One such outage would cost a store without totals two correction windows, and a shorter one can still drop a refund. It was not kept.
- **Tests.** `gateway.TestTotalsThatShowARefundOfADowntimeFlagTheDayOfItsSale`, `gateway.TestTotalsThatShowARefundOfALanesDowntimeFlagTheDayOfItsSale`
