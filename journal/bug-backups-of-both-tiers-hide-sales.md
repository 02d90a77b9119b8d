# Backups of both tiers hid the later sales

- **Found by** an independent tester (a model). A day was exact without acked late sales.
- **Cause.** A gateway's backup looks like a gateway that was switched off since. Only the aggregators' later versions reveal it, and those were lost.
- **Fix.** At its first claim a gateway sees that the aggregators are restored, or lack an acked version. If it has missed an hourly release since its last claim, or ends with the backup's very version, it lists the correction window before that time, and the days since.
- **Failed.** Listing every gateway that restarted during the central outage broke five fault tests, which require exact days after a quick restart. Listing the whole history, as for an empty disk, would take control totals for years.
- **Limit.** A later backup of the gateway that is restored before its next hourly release is due is the case of bug-snapshot-looks-current.md. History that the lost disk imported for recorded days before the window is not listed.
- **Cost.** A store whose gateway was off over a release during a central loss needs control totals for a correction window. One checkpoint field.
- **Test.** `gateway.TestBackupsOfBothTiersListTheLaterSalesAsAGap`, `TestDowntimeIsAGapOnlyAfterACentralLoss`
