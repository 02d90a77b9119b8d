# Rotation deletes the only backup with a day's refunds

- **Found by** an independent tester (a model).
- **Symptom.** After a central loss, a gateway synced from an old disk that lacked only returns. Their day was a gap, but `verify --backup` and `backup --keep 1` passed, and the earlier backup was deleted.
- **Cause.** Both take only less footfall on a gap day as [evidence of a fork](bug-old-gateway-disk-supersedes-backup.md).
- **Tried.** Taking lower refunds as evidence too fixed this case. But a voided return lowers them within one history, so `backup` then failed for an intact store and kept its outdated state: `cases.TestBackupPassesAfterReturnsOfAGapDayAreVoided`. A fix needs each version's ancestry, which the aggregators do not have.
- **Test.** `cases.TestBackupKeepsRefundsThatAnOldGatewayDiskLacks`, expected to fail
- **Later.** [A redesign](signed-restore.md) replaced these rules, and the tests above lost their expected failures.
