# The `backup` of 0.4.0 stopped working, with no upgrade step

- **Found by** an independent tester (a model).
- **Symptom.** After `cluster renew`, a scheduled backup on another machine failed with "catalog has format 6".
- **Cause.** Every edit signs an unsigned catalog, and did so without a message. 0.4.0 cannot read a signed one. The manual named only `apply`, and not the backup.
- **Fix.** The upgrade has the step, and the command that signs first says to upgrade each machine that runs `storesum backup`. The old command still refuses, with its own message; no code serves it.
- **Test.** `operator.TestFirstSignatureTellsToUpgradeTheBackupCommand`
