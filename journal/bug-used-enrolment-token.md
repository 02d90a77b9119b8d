# A used enrolment token yielded the store's bearer tokens

- **Found by** an independent tester (a model).
- **Symptom.** A request with the used token and the gateway's public key got the key that decrypts them.
- **Cause.** An equal public key counted as a retry, with no proof that the caller has the private key.
- **Fix.** The new key signs the origin certificate. Without that signature, only the first use of a token succeeds.
- **Cost.** Two message fields. An `enrol` of an earlier release cannot resume after a failure. The fix is whole once all aggregators are upgraded.
- **Tried and rejected.** Encrypting the reply to the new key needs no extra field, but no earlier `enrol` could read it.
- **Test.** `operator.TestOnlyTheOwnerOfTheKeyRepeatsAnEnrolment`
