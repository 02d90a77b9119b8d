# `restore` could not read the backup's own catalog

- **Found by** an independent tester (a model).
- **Symptom.** With the output directory lost, no remaining `catalog.json` was accepted.
- **Cause.** A backup's catalog has its hash in the manifest, and `--catalog` read only the checksummed envelope.
- **Fix.** `--catalog` reads a file beside a manifest as part of that backup. The restored data directory then has a copy that an output directory accepts.
- **Cost.** None. The flag stays required, since a backup's catalog can lack a revocation.
- **Test.** `cases.TestRestoreTakesTheCatalogOfTheBackup`
