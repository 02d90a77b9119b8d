# Any edit by the command of 0.5.0 erased every retirement

An independent tester (a model) found it before the release.

**Symptom.** A second operator, still on 0.5.0, added a token. After the next backup and a restore, a retired store was unavailable.

**Cause.** The old command drops the unknown field when it decodes an entry, and signs the entry again as changed.

**Fix.** An aggregator refuses an edit that ends a retirement unless the store has a valid certificate, and tells the operator to upgrade. An aggregator of 0.5.0 still accepts it, and so does the old `cluster recover`, which needs no quorum.

**Rejected.** A higher format number for such entries would also stop aggregators of 0.5.0 in a rolling upgrade.

**Test.** `register.TestOnlyAReadmissionEndsARetirement`.
