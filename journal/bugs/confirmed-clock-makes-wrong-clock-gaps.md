# Confirming the right clock after a suspension made gaps

- **Found by** an independent tester (a model).
- **Symptom.** Every day until the reconnection was a `wrong_clock` gap.
- **Cause.** The true time was taken as the last agreed one plus elapsed time, which omits a suspension.
- **Fix.** Those gaps end when an aggregator's clock agrees and the trusted time has not stepped back.
- **Rejected.** Believing the operator: a wrongly confirmed jump has the same input, and closes days early without a flag.
- **Test.** `gateway.TestAggregatorEndsTheGapOfARightlyConfirmedJump`
