# A restore took a trading store for retired

- **Found by** an independent tester (a model).
- **Symptom.** A store was revoked, backed up and readmitted. A restore from an old output directory then answered 120,000 of 150,000 cents as exact, and the version fell. A replaced gateway had the same effect, also in every later restore.
- **Cause.** The restore inferred retirement from the list of certificates, which had lost the new one.
- **Fix.** Only a signed record retires a store, and a merge ends one that a lost edit may have ended. See [the decision](../decisions/recovery-without-inference.md).
- **A fault of that fix.** The store's entry was then missing after the merge, and `cluster apply` refused to sign it, as if another operator had emptied it. The overwrite check now skips missing entries.
- **Test.** `cases.TestRestoreTakesNoReadmittedStoreForRetired`, `signed.TestStoreThatAForkHasReadmittedGetsThePromiseOfARestore`, `backup.TestOnlyAnUnbrokenRetirementSparesAStoreTheRestoresPromise`
