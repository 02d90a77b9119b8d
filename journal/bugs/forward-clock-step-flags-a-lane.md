# A forward clock step flags a lane (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A forward clock step of a minute or more at both relays makes its day `missing_lane`, although nothing is lost.
- **Cause.** `isPause` takes a wall clock step of a minute or more for a suspension. No threshold fixes both this and a [short suspension](short-suspension-hides-refused-sales.md).
- **Control.** The test passed once with this change: 45 s.
- **Method.** The clocks of a `synctest` bubble cannot diverge, so the test passes a wall clock step to `isPause` and applies its verdict.
- **Test.** `relay.TestForwardClockStepOfBothRelaysFlagsNothing`, expected to fail.
