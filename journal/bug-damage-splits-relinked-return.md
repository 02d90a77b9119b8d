# Gateway: damage splits a relinked return

- **Found by** an independent tester (a model), in the fix of bug-return-before-its-sale.md. One damaged record of a
  relinked return or a repeated void left wrong net sales, even after a replay.
- **Cause.** An intact undo counted although the record that it reverses was lost.
- **Fix.** An undo or a copy names its target, and has no effect without the records that it needs.
- **Cost.** A flag and a field in the log.
- **Test.** `internal/gateway`: TestReplayRepairsAnyDamagedRecordOfALink.
