# After a slow standby that no aggregator corrects, a day is posted late

- **Found by** an independent tester (a model), who saw that the test of [a fix](lane-keeps-wrong-gateway-clock.md) had lost its original input.
- **State.** Open.
- **Symptom.** A standby whose clock is 20 hours slow is active without an aggregator's right time. After the failback, that day's later sales are `posted_late`.
- **Cause.** Its sales are ahead of its clock, so it bounds them by the end of their day. The fix bounds them by the aggregator's time, which this standby lacks. Bounding them by their own times would time a basket.
- **Test.** `gateway.TestFailbackFromAnUncheckedSlowStandbyPostsNothingLate`
