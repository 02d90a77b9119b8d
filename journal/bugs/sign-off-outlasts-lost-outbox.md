# A sign-off outlasted the loss of the outbox that had ended it

- **Found by** an independent tester (a model).
- **Symptom.** A till signed off for three days, sold on the next while its link was down, and lost its outbox. The day was exact, with 20,000 of 60,000 cents.
- **Cause.** The next batch cut the sign-off at the gateway's present time, and a covered day stayed covered.
- **Fix.** It cuts the sign-off at its start, so only the new claim covers the time since. A day that this claim lacks is uncovered.
- **Cost.** Replacing a till during its sign-off makes gaps of the days since, which need totals.
- **Test.** `gateway.TestNewOutboxUncoversTheDaysOfItsLanesSignOff`
