# Backups of both tiers hid the later sales (open within one release interval)

- **Found by** an independent tester (a model). A day was exact without acked late sales.
- **Cause.** A gateway's backup looks like a gateway that was switched off since. Only the aggregators' later versions reveal it, and those were lost.
- **Fix.** At its first claim a gateway sees that the aggregators are restored, or lack an acked version. If it has missed an hourly release since its last claim, it lists the correction window before that downtime, and the days since.
- **Failed.** Listing every gateway that restarted during the central outage broke five fault tests, which require exact days after a quick restart. Listing those that end with the backup's very version broke the upgrade test, which restores, and restarts gateways that lost nothing, with the same bytes on every disk.
- **Still open.** The backup, the loss and both restores can all precede the next hourly release. A copy of a running gateway's files is still noticed, but a snapshot equals a quick restart, as in bug-snapshot-looks-current.md. History that the lost disk imported for recorded days before the window is not listed either.
- **Cost.** A store whose gateway was off over a release during a central loss needs control totals for a correction window. One checkpoint field.
- **Test.** `gateway.TestBackupsOfBothTiersFromBeforeAReleaseListAGap`, `TestDowntimeIsAGapOnlyAfterACentralLoss`, `TestFileBackupsOfBothTiersListTheLaterSalesAsAGap`; expected to fail: `TestBackupsOfBothTiersListTheLaterSalesAsAGap`
