# A removed aggregator kept issuing revoked certificates

- **Found by** an independent tester (a model).
- **Symptom.** After each replacement, enrolled stores were cut off for longer, over 40 s after the fourth.
- **Cause.** A gateway chose any aggregator of its old catalog, and its backoff never fell.
- **Fix.** It skips leaving aggregators and the issuer that was just refused, and the backoff resets once a certificate is accepted.
- **Cost.** None.
- **Test.** `enrolment.TestRenewalAsksNoIssuerThatMayBeRevoked`
