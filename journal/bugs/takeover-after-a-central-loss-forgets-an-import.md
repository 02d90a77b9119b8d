# A takeover after a central loss forgot an import

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A day had 2000 cents from the lanes and an acked import of 1500. All central disks were lost, and the standby took over before the resend. The day was exact with 2000.
- **Cause.** The outboxes delivered the day's mark. But a mark only keeps the lanes from proving a day, and without an adoption nothing had made it unproven.
- **Fix.** A marked day of an outbox's doubts is unverified unless this disk has made or adopted that mark.
- **Cost.** A mark that no aggregator had at a takeover now flags its day before the correction window too.
- **Not examined.** A successor on an old disk that has the mark of an earlier import of that day, and the sale's day of a lost imported refund.
- **Test.** `gateway.TestTakeoverAfterACentralLossFlagsTheDayOfAnImport`
