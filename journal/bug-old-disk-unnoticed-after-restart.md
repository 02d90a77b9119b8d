# An old disk was not noticed after an offline restart

- **Found by** an independent tester (a model). Saved sales vanished with no gap.
- **Cause.** Each start took the disk's newest version for sent.
- **Fix.** The checkpoint saves the first version that no claim has followed. It is set with that version, not at the start, so that a gateway still starts on a full disk. A rebuild keeps the epoch. The first attempt marked the process as claimed even if saving the epoch failed; `TestFailureAtEveryWrite` caught it.
- **Cost.** One checkpoint field, and one more checkpoint after an offline start.
- **Test.** `gateway.TestOldDiskIsNoticedAfterOfflineRestarts`, `TestRebuildKeepsTheEpoch`
