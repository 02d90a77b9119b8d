# A gateway on an old disk superseded the backup's days

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** Against empty aggregators it passed the backup's version. Rotation deleted three days, and after a restore the gateway overwrote them.
- **Cause.** The first recorded day, by which the earlier fix tells histories apart, is the same on an old disk.
- **Fix.** A day that a divergent state lacks is the evidence. `backup` then keeps its own state and fails, and after a restore the gateway adopts the central state. `verify --backup` asks for the backup's last two days of each store, since such a gateway skips the days up to its restart.
- **Cost.** One query for each of those dates. `verify` also reports a day whose sales were all voided since, until the next backup. Neither check sees a fork that has sales on each of the backup's days.
- **Test.** `cases.TestBackupKeepsDaysThatAnOldGatewayDiskLacks`, `cases.TestOldGatewayDiskAdoptsRestoredDays`, `cases.TestVerifyFindsDaysThatAnOldGatewayDiskLacks`
