# The alias import was quadratic

- **Found by** an independent tester (a model), in [the import's first version](revocation-misses-a-subject-from-before-the-upgrade.md).
- **Symptom.** 65 s after an upgrade with 5,000 users, about 5,800 of 10,000 aliases existed, so a revoked user's token without her name still passed.
- **Cause.** Each alias was a write of its own, which saves the whole table on every aggregator.
- **Fix.** One write has up to 1,000 missing aliases. A single write was not chosen, since a request must reach a peer within 2 s. `ListSubjects` does not wait for the import: that would delay a revocation, and a later alias still applies.
- **Cost.** Each batch still saves the whole table.
- **Test.** `access.TestAliasImportWritesInBatches`.
