# A gateway on a backup shows one basket to a remote caller (open)

An independent tester (a model) found it. Before it connects, it folds its pending sales again. Its released totals then differ from the central ones by the baskets that followed the backup, which may be one.

- **Cause:** `MayDifferFromCentral` trusts any disk with an acked version, and a backup has one.
- **Test:** `gateway.TestCellsOfABackupMayDifferUntilTheNextClaim` is expected to fail.
