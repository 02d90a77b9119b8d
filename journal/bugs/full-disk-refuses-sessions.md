# A full disk refused every session

**Found by** an independent tester (a model), in a fix for 0.6.0.

**Symptom.** One aggregator's disk was full. After any user's first sign-in, that node gave all sessions 503.

**Cause.** A node had to save each entry that it read from its peers. That was rare until [aliases](../decisions/user-aliases.md) made each first sign-in a write.

**Fix.** A node keeps what it cannot save in memory, which is enough for reads, since every start catches up anyway. It counts as no copy of a write, so that needs a majority of the others. With a majority of the disks full, a first sign-in still fails.

**Tests.** `userdata.TestFullDiskKeepsReadsAndCountsAsNoCopy`.
