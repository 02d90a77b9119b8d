# A restart from a snapshot loses later sales without a gap (open)

- **Found by** the developers (models), and repeated by an independent tester (a model). A copy of a running gateway,
  with no version sent after it, loses the sales since. Only the silence rule can notice.
- **Cause.** The copy has the bytes that a power loss at that instant leaves, and the aggregators have had the same
  messages in both cases.
- **Considered, not built.** A message for each sale times that sale, and fails offline. A gap after each unclean start
  makes every power loss a partial day. An inode number would detect a copy of the files, but no block or VM snapshot,
  and would make gaps on file systems that renumber. After any restore, replay from the backup's day.
- **Left to try.** The argument is complete for block and VM snapshots only. A file that exists while the gateway runs, and holds its own change time, would reveal a copy of the files, at the cost of one gap day after a crash and a `chown`. It was not built.
- **Test**, expected to fail. `gateway.TestRestartFromASnapshotListsTheLaterSalesAsAGap`
