# A second revocation kept the first retirement

- **Found by** an independent tester (a model), before the change that caused it was released.
- **Symptom.** A store was revoked and backed up. It was readmitted while no aggregator ran, sent late sales, and was revoked again. After a restore it was exact with 60,000 of 80,000 cents, for good.
- **Cause.** One edit listed the new certificate and revoked it, so no catalog ever ended the retirement. The backup's retirement equalled the current one.
- **Fix.** An edit gives a retired store a new retirement if it lists a certificate of that store, or revokes one that only the store's health reports.
- **Rejected.** Aggregators could refuse a retired store's gateway until its readmission is published. But `renew` is documented to work without them.
- **Test.** `cases.TestSecondRevocationCoversAnUnpublishedReadmission`, from the same output directory and from a copy that lacks the certificate.
