# Gateway: torn batch skips waiting void

- **Found by** an independent tester (a model). A kill during a log write left a waiting void unapplied, even after the
  retry.
- **Cause.** Recovery kept any prefix of a commit, and a duplicate did not release the voids that waited for it.
- **Fix.** Each record of a commit but the last has a flag, and recovery drops an unfinished commit. A duplicate
  releases waiting voids too.
- **Cost.** A flag in the log, under state version 4. See bug-links-cost.md for the latency.
- **Test.** `internal/gateway`: TestLogWriteCutAtAnyByteIsAtomic.
