# A late return after a restore never counted

- **Found by** an independent tester (a model). It got 200, and every day stayed exact without it.
- **Cause.** A later day's adopted refunds were carried back over earlier days, and the return's day was intact, so it was no gap.
- **Fix.** An intact day has all its ids in the log, so a later transaction is new and bypasses the quarantine, as a day total. The carry is deleted: postings already join the days between which a refund can have moved.
- **Cost.** None.
- **Test.** `gateway.TestLateReturnOfAnIntactDayCounts`, `TestEachDayIsExactOrAGapAfterRandomRestores`
