# A store that was renewed without the aggregators was restored as retired

- **Found by** an independent tester (a model). 0.5.0 has it too.
- **Symptom.** A revoked store was renewed while the aggregators were down, traded, and was backed up. A restore from another copy of the output directory answered the backup's state as exact.
- **Cause.** No edit had ended the retirement, and the restore compared only catalogs.
- **Fix.** A state is final only if its `chain_revision` precedes the retiring edit. A renewed retirement now has the revision that its edit changed, like a first one, so the comparison holds for it too.
- **Rejected.** To refuse the pushes of a retired store. `renew` would then no longer work without the aggregators.
- **Cost.** None for a store that stays revoked. One that has not synced before the backup is the [open case](restore-misses-a-lost-readmission.md).
- **Test.** `cases.TestVersionsAfterARetirementShowAnUnpublishedReadmission`.
