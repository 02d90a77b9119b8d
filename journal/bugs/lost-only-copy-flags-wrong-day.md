# A lost only copy flagged its day of confirmation, not its business day

- **Found by** an independent tester (a model).
- **Symptom.** Yesterday's sales were confirmed at 00:30 with one copy, and that machine was replaced. Today was a gap, and yesterday exact with 60,000 of 80,000 cents.
- **Cause.** A loss is a span of confirmation times, and `isCoveredUntil` read it as business time.
- **Fix.** A relay reports losses apart from downtimes. Each day of the correction window before a loss is unproven, and has a source outside the lanes, so it needs its own totals. A relay without a peer reports nothing; the hole between its two outboxes' claims counts as a loss.
- **Tried and considered.** Flagging only the days whose late window was open would miss a till's backlog. The cost is a window of totals after each false alarm too, as for a replaced machine without `--trust-peer-silence`. Discarding the other lanes' claims, as other losses do, would make a gap of every till that has signed off.
- **Test.** `gateway.TestLostOnlyCopyFlagsEachDayThatItsLinesMayBeOf`, `gateway.TestSuccessorDoesNotFlagAnOldLossAgain`
