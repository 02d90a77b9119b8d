# An outbox that was created under a fast clock covered nothing until that date

- **Found by** an independent tester (a model).
- **Symptom.** The till's clock was a year ahead at the first `OpenOutbox`. Every later day was `missing_lane`, although the clock was corrected before the first sale.
- **Cause.** The start of the coverage came from that clock, and nothing lowered it.
- **Fix.** The first reply corrects it; see [the lane's clock](../decisions/lane-clock.md). That misses a start that an earlier process or release has saved, so one that is over a day ahead of the gateway becomes the present.
- **Test.** `outbox.TestCoverageThatStartsInTheFutureIsLowered`, `outbox.TestNewOutboxWithAWrongClockCoversTheTimeSinceItsCreation`
