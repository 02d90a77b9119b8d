# After a slow standby that no aggregator corrects, a day is posted late

- **Found by** an independent tester (a model), who saw that the test of [a fix](lane-keeps-wrong-gateway-clock.md) had lost its original input.
- **Symptom.** A standby whose clock is 20 hours slow is active without an aggregator's right time. After the failback, that day's later sales are `posted_late`.
- **Cause.** Its sales are ahead of its clock, so it bounds them by the end of their day. The fix bounds them by the aggregator's time, which this standby lacks. Bounding them by their own times would time a basket.
- **Fix.** Those sales are a correction, which now [leaves on its own day if the log shows enough buyers in it](takeovers-post-sales-late.md#fix). They still have no hour or category, and the day has that caveat.
- **Considered and rejected.** Bounding only the transactions that a run can have released. Refunds, sales without a line and forced releases leave before their hour closes, and a bound that missed one would count it twice.
- **Test.** `gateway.TestFailbackFromAnUncheckedSlowStandbyPostsNothingLate`
