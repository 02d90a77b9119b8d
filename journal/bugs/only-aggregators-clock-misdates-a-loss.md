# The only aggregator's clock misdated a loss

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A replacement gateway reached one aggregator. If that was 30 days fast, the gap covered 30 future days. If it was slow and the gateway restarted before the correction, the gap ended a day early.
- **Cause.** The dispute was only in memory, and an agreement could only extend the gap.
- **Fix.** The checkpoint keeps the dispute. An agreement extends the gap to the running process's start, or takes back the gap, the flags and the quarantine of the days that have not begun.
- **Considered and rejected.** Dating the loss by the gateway's own clock, and extending it daily: with a slow gateway, each flag and the quarantine would have to follow too.
- **Cost.** The days between the loss and the correction stay gaps.
- **Test.** `gateway.TestWrongClockOfTheOnlyAggregatorMisdatesNoLoss`
