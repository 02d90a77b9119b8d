# Answers expected a purged store again

- **Found by** an independent tester (a model).
- **Symptom.** A mistyped id whose gateway had connected stayed `behind` after `purge-store`. After a restore, any purged id made all history a gap. A purged id could also send sales afterward, which a central loss then hid.
- **Cause.** A purge only cleared `has_history`. It recorded nothing, and revoked nothing.
- **Fix.** A purge retires the store as purged, and revokes it. Coverage and restores read that record.
- **Wrong guess.** I overlooked that a purged id can be listed again. An existing test does so, and `cluster apply` now issues it a new certificate.
- **Test.** `cases.TestPurgedStoreStaysUnexpectedThroughARestore`
