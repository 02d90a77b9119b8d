# A removed aggregator kept issuing revoked certificates

- **Found by** an independent tester (a model).
- **Symptom.** After each replacement, enrolled stores were cut off for longer, over 40 s after the fourth.
- **Cause.** A gateway chose any aggregator of its old catalog, and its backoff never fell.
- **Fix.** It asks leaving aggregators and the issuer that was just refused last, and the backoff resets once a certificate is accepted.
- **Cost.** None.
- **Tried and rejected.** Skipping them. An independent tester (a model) showed a gateway for which the refused issuer, since renewed, was the only one left.
- **Test.** `enrolment.TestRenewalAsksADoubtfulIssuerLast`
