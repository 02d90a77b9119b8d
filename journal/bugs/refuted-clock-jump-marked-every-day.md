# A refuted clock jump marked every day

- **Found by** an independent tester (a model).
- **Symptom.** An online gateway's wall clock was a year fast for three days, and all three became unverified.
- **Cause.** An unconfirmed jump counted as a suspension up to the trusted time, whatever the aggregators said.
- **Fix.** A jump ends at the trusted time once an aggregator's clock agrees with that and not with the wall clock. The day of the jump stays marked.
- **Rejected or failed.** Deleting the jump: one slow aggregator would hide a suspension. It is kept, and counts again if the wall clock is confirmed.
- **Test.** `gateway.TestJumpThatAnAggregatorRefutesMarksNoLaterDay`, `gateway.TestWronglyRefutedSuspensionMarksItsDaysOnceConfirmed`
