# Gateway: torn batch undoes void

- **Found by** an independent tester (a model). A kill during an unacknowledged batch undid a void that had got 200.
- **Cause.** The undo of a cancellation and the void's new effect are two records, and recovery could keep only the
  first.
- **Fix.** The atomic commit of bug-torn-batch-skips-waiting-void.md.
- **Cost.** None further. A disk that writes sectors out of order still gives a `damaged_log` gap.
- **Test.** `internal/gateway`: TestLogWriteCutAtAnyByteIsAtomic.
