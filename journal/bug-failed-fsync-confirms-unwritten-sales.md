# Gateway: failed fsync confirms unwritten sales

- **Found by** an independent tester (a model). After a failed fsync and a failed rollback, the retry got 200 for sales
  that were not on disk.
- **Cause.** Recovery accepted the cached records after one more fsync, which writes nothing: Linux marks the pages
  clean.
- **Fix.** Recovery writes the finished commits above the high-water mark again before it syncs, and then advances the
  mark.
- **Cost.** One write a record of that tail, at a start after a crash.
- **Test.** `internal/gateway`: TestRetryAfterAFailedSyncAndRollbackIsDurable.
