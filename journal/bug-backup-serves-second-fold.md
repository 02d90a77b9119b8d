# A gateway on a backup shows one basket to a remote caller

An independent tester (a model) found it. Before it connects, it folds its pending sales again. Its released totals then differed from the central ones by the baskets that followed the backup, which may be one.

- **Cause:** `MayDifferFromCentral` trusted any disk with an acked version, and a backup has one.
- **Fix:** Cells that changed after a start and before any claim since are not served remotely either.
- **Cost:** Only a claim tells a backup from the current disk. So any gateway that restarts offline answers a remote `/v1/totals` or `/v1/cells` with 503 from its first released cell until it connects.
- **Test:** `gateway.TestCellsOfABackupMayDifferUntilTheNextClaim`
