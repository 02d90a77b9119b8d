# A gateway on an old disk superseded the backup's days

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** Against empty aggregators it passed the backup's version. Rotation deleted three days, and after a restore the gateway overwrote them.
- **Cause.** The first recorded day, by which the earlier fix tells histories apart, is the same on an old disk.
- **Fix.** A day that a divergent state lacks is the evidence. `backup` then keeps its own state and fails, and after a restore the gateway adopts the central state.
- **Later.** Another tester found a disk from the middle of the backup's last day, which lacks no whole day. `backup` and `verify --backup` now also take less footfall on a day that is a gap as evidence: within one history it falls only with control totals that end the gap.
- **The rest of that day.** After a restore such a gateway replaced it, since it sees only the digests of central days, and to adopt at each divergence would quarantine intact disks. The checkpoint now has the writer and last version of each claim, and the gateway adopts a restored state that matches none.
- **Open.** Only a missing day reveals the fork if the backup's state has no writer, precedes the last 63 claims, or arrives by a rolling restore after the gateway's epoch has passed its promise. A gateway of bba488e on an old disk replaces whole days too.
- **Cost.** `verify` reads the backup's days that are gaps, and sends one query for each such store. A backup that finds such a day starts again. Neither check sees a fork with at least the backup's footfall on each day.
- **Tried and rejected.** Checking in `verify` only that the backup's last two days have any cell: a day of only returns failed it, and a replay of those days passed it.
- **Test.** `cases.TestBackupKeepsDaysThatAnOldGatewayDiskLacks`, `cases.TestOldGatewayDiskAdoptsRestoredDays`, `cases.TestVerifyFindsDaysThatAnOldGatewayDiskLacks`, `cases.TestBackupKeepsAnAfternoonThatAnOldGatewayDiskLacks`, `cases.TestVerifyPassesForADayOfOnlyReturns`, `cases.TestOldGatewayDiskAdoptsARestoredAfternoon`, `gateway.TestNoSentVersionIsFromAnotherDisk`; `cases.TestEarlierGatewayOnAnOldDiskAdoptsRestoredDays`, expected to fail
- **Later.** The marked test now runs c5e1586 and passes, since a gateway of bba488e is refused by its [protocol version](protocol-version.md) until it is upgraded.
