# Sales that a till's full outbox refused left their day exact

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A till's outbox of 1 MiB filled while its gateway was unreachable, and `Append` refused 195 sales. The day was exact with 405,000 of 600,000 cents.
- **Cause.** Only a relay recorded its refusals as a downtime.
- **Fix.** The time from the first of consecutive refusals to the last is a downtime of the lane, which `tills_retry` covers. The first was saved in the log, which [failed on a full disk](full-disk-forgets-refusals.md).
- **Considered and rejected.** Saving each refusal in the log: a full disk has space for a few state records at most, and a restart would forget the later ones.
- **Cost.** Without `tills_retry`, the day needs control totals even if the till has sent the sale again.
- **Tests.** `outbox.TestNoClaimCoversARefusalUnlessTillsRetry`, `client.TestOutboxDoesNotClaimTheTimeOfARefusedSale`
