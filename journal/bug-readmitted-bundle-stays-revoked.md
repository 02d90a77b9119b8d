# A readmitted store's bundle kept its revoked certificate

- **Found by** an independent tester (a model).
- **Symptom.** Copying the bundle, as for a token rotation, cut the store off.
- **Cause.** A certificate counted as usable whether or not it was revoked.
- **Fix.** The next command that writes bundles replaces it.
- **Cost.** None.
- **Tried and rejected.** Replacing expired ones too: `cluster renew` finds a store that renews by hand through its bundle's expiry.
- **Test.** `operator.TestBundleOfAReadmittedStoreIsNotRevoked`
