# A restart from a copy lost later sales without a gap (open for snapshots)

- **Found by** the developers (models), and repeated by an independent tester (a model). A copy of a running gateway,
  with no version sent after it, lost the sales since. Only the silence rule could notice.
- **Cause.** The copy has the bytes that a power loss at that instant leaves, and the aggregators have had the same
  messages in both cases.
- **Fix.** The file `running` exists while the gateway runs, and holds its own creation time. A copy has another one, and
  makes a gap at the next claim. A crash, a rename, `chown` and `chmod` keep it, and a clean stop removes the file.
- **Considered, not built.** A message for each sale times that sale, and fails offline. A gap after each unclean start
  makes every power loss a partial day. Some file systems renumber inodes, and `chown` sets the change time.
- **Open.** A block or VM snapshot keeps creation times, so nothing tells it from a power loss. Nor is a backup noticed
  that is written over the same files, or that is of a stopped gateway which then ran only offline. Creation times are
  read only on Linux.
- **Cost.** One small synced file at each start. Copying a crashed gateway's directory makes a gap although nothing is lost.
- **Test.** `gateway.TestCopyOfARunningGatewayIsAGap`, `cases.TestRestartFromACopyOfARunningGatewayIsAGap`,
  `cases.TestMoveOfAStoppedGatewayIsNoGap`; expected to fail: `gateway.TestRestartFromASnapshotListsTheLaterSalesAsAGap`
