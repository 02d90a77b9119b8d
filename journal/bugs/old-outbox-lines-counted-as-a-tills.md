# The lines of a watcher of 0.5.0 counted as a till's at an upgraded gateway

**Found by** an independent tester (a model).

**Symptom.** The manual upgrades a gateway before its watching relay. A return of an unknown receipt, which the relay read after its own upgrade, then left both days `unverifiable`, with no original to send. A replay extended that to days before the upgrade. Conversely, a till's return of such a sale flagged nothing.

**Cause.** Every unmarked record after the upgrade was taken for a till's, although an outbox of 0.5.0 marks no line.

**Fix.** A line of protocol 1, or one that an upgraded outbox has from 0.5.0, has an origin of its own if a mapping spells its dated id the same. For a watcher's refund, its day is in doubt until marked lines have continued each of its series. For a till's refund it is in doubt unless that till may have such ids itself.

**Rejected.** Treating them as the records before the upgrade, which no watcher's refund flags: a till with ids such as `pos3-20270104-1005` beside a new watcher would have lost a right flag. That rule also needs the whole day, to see a till's leading zeros.

**Remaining.** The false flag stays for undated ids, and for a lane until its first receipt after the relay's upgrade. The refund of an old watcher, of a till's sale, flags nothing.

**Cost.** One byte in each such record, and `outbox_series` in the checkpoint.

**Test.** `gateway.TestDatedIDsOfAnOldOutboxAreAWatchersOnceOneContinuesThem`.
