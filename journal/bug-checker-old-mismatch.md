# The fault checker expected a new disk to verify a day that it never replayed

- **Found by** a long run of the checker, at seed 201.
- **Symptom.** Gaps remained after a replay and control totals.
- **Cause.** The checker, not the product. A late sale had made a true `control_total_mismatch`. A central restore then postponed that store's scenarios for 33 days, so the next replay, on an empty disk, did not reach the day.
- **Fix.** Before a scenario, the till sends the control totals of gaps that are a week old. The checks are unchanged, but a disk's loss no longer meets such an old gap. An independent tester (a model) noted that, and the test's fault count rose to 145 to make up for the scenarios that a restore postpones.
- **Wrong guess.** The same run refused a caveat of negative refunds because no negative line preceded it. A return or void that arrives before its sale gets one, even if no released cell has a negative refund. That caveat is needless but safe: it only removes bounds. The new check no longer covers those caveats.
- **Test.** `checker.TestPromisesHoldUnderFaults`
