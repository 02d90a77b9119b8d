# Gateway: failed clearing makes day exact

- **Found by** an independent tester (a model). A clearing that failed or was killed removed a gap and left no cleared
  one.
- **Cause.** The rejected file was replaced before the checkpoint with the cleared gap.
- **Fix.** The file is staged with the log position or version of its commit, and installed only if that is durable.
  Writing it after the checkpoint would be safe but not atomic, and putting it in the checkpoint would cost up to 4 MiB
  an hour.
- **Cost.** A rename and a directory sync for each snapshot. Tills wait for a checkpoint that has one.
- **Test.** `internal/gateway`: TestClearingIsAtomic, TestBatchWithManyRejectionsIsAtomic.
