# A takeover loses a confirmed resubmission without a flag

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The active gateway reaches neither the aggregators nor the relays. It refuses 15 sales without a lane, and confirms their resubmission. After a takeover their day is exact at 2,000 of 3,500 cents.
- **Cause.** A resubmission saved its lines, marked their days and replied. Only history waited for a copy of the mark, and only history announced a day before the correction window.
- **Fix.** Both use one step: mark and announce the days that gain a transaction, and save only once the aggregators or the outboxes have that. The server repeats the attempt for 15 seconds, and then answers 503.
- **Rejected.** Waiting after the save: the entries have left the list by then, so a repeated request would succeed without a copy.
- **Cost.** The first resubmission of a day with lanes waits for a sync or a heartbeat, and fails while the gateway is cut off from both. The mark precedes the verdict, so a line within the window that is rejected again marks its day too. That day then needs control totals after a loss.
- **Tests.** `gateway.TestResubmissionIsSavedOnlyAfterACopyOfItsMark`, `gateway.TestTakeoverFlagsTheOldDayOfAResubmission`, `gateway.TestResubmissionOfMisdatedLinesMarksNoDay`. The failover model with doubts now resubmits refused posts.
