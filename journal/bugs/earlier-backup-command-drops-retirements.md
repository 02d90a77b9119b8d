# The backup command of 0.5.0 dropped every retirement

- **Found by** an independent tester (a model), before the release.
- **Symptom.** After a restore from such a backup, each retired store was unavailable.
- **Cause.** That command encodes `catalog.json` again without the fields that it does not know, and the restore read that file.
- **Fix.** The catalog of a signed backup is built from its signed objects. Only the revision and the placement come from `catalog.json`.
- **Test.** `cases.TestBackupCommandOfThePreviousReleaseKeepsRetirements`.
