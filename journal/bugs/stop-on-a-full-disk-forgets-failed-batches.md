# A stop on a full disk forgets the days of failed batches

- **Found by** an independent tester (a model), on a real full file system. 0.5.0 has it too.
- **Symptom.** A till's backlog of an earlier day gets 507. The operator stops the gateway, frees space and starts it. That day is exact without the backlog. With the space freed before the stop, it is unverified.
- **Cause.** The days waited in memory for the next commit, and the commit of the stop failed too. A restart marks only the time since the last save.
- **Fix.** The days are written to `failed-days` before the reply. That file is allocated at the first start, and is overwritten in place. A commit that has marked them empties it.
- **Options.** The `running` file could hold them, if a failed stop left it. But a directory that is then moved to a larger disk would count as a copy, with a gap. Marking the whole window after each crash flags ordinary restarts.
- **Cost.** One fsync for each failed group of batches.
- **Not covered.** A disk that refuses the overwrite too, such as a read-only or a full copy-on-write one, until the process ends. The gateway then logs the days. No confirmed sale is involved.
- **Test.** `gateway.TestStopOnAFullDiskKeepsTheDaysOfFailedBatches`.
