# A replay counted sales that had been rejected and corrected

- **Found by** an independent tester (a model).
- **Symptom.** A till two days ahead got `future_time` and sent the sales again. After a takeover, a wiped relay or the return of a stopped one, both versions counted: 195,000 cents for 180,000, exact.
- **Cause.** `checkTime` used each delivery's clock.
- **Fix.** A line is [judged at its confirmation](../decisions/verdict-at-confirmation.md).
- **Tried and considered.** The outbox's retention time as the confirmation time: the sales still doubled.
- **Test.** `gateway.TestLaterDeliveryCountsNoRejectedAndCorrectedSale`
