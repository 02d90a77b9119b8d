# A rejection in a backlog flagged the day of delivery

- **Found by** an independent tester (a model).
- **Symptom.** The gateway was down overnight. Misdated sales that a relay had confirmed flagged the next day, and their own day was exact without them.
- **Cause.** `saveRejection` took the delivery for the arrival.
- **Fix.** A rejection is [dated by its confirmation](../decisions/verdict-at-confirmation.md).
- **Test.** `gateway.TestRejectionIsAGapOfTheDayOfItsConfirmation`
