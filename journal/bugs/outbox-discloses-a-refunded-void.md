# An outbox discloses a refunded void without its key

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The plaintext doubts in one relay's log gave the receipt id and the second of a void of another lane, by trying 200 ids and each second of the day. It was a regression of sharing verdicts.
- **Cause.** A verdict was an unkeyed XXH3 of values that can be enumerated.
- **Fix.** It is an HMAC under the store's admin token, which both gateways have and no till has. The shopper key differs between the gateways, the tills have the POS token, and gateways lack the outbox key.
- **Cost.** After the admin token changes, earlier verdicts match nothing, and a replay searches for the bookings as it does without verdicts. The count of verdicts of each day stays readable. Whoever has both the admin token and an outbox can still enumerate.
- **Test.** `gateway.TestVerdictMatchesOnlyUnderTheSecretOfItsWriter`.
