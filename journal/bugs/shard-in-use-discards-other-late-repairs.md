# A shard in use discarded the late repairs of other shards

- **Found** while fixing [a wider case](ack-in-another-shard-discards-a-late-repair.md).
- **Symptom.** After a restore, a late bundle had repairs of two shards, and a gateway had since written to one of them on its former replicas. Both repairs were discarded, so the other shard waited for its replaced node. No data was lost.
- **Cause.** The answer of a node with such a state was its whole placement. It cannot see which other shards are in use.
- **Fix.** An answer replaces only the shards that its node holds, and the other holders check it in turn. For each shard it states the number of the placement that the replicas are from. A holder replaces them only if that is unknown or lower than its own, so a current and a former replica cannot answer each other without end.
- **Failed attempt.** To number only the shards in conflict. A repair from after the restore, which another node's answer had carried along, then had no number, and the replaced node could undo it on its return.
- **Cost.** An answer has a new placement number, so every quorum forms again once.
- **What remains.** If the late placement and the restored cluster have made the same move, nobody answers, and a replica that missed that move can undo it until the next commit. The handover still fetches the newer states.
- **Tests.** `register.TestShardInUseDiscardsOnlyItsOwnLateMove`, and `TestEachShardKeepsItsLatestReplicasInUse`, which draws the moves, the holders and a lagging node. 150 seeds passed. `cases.TestLateBundleKeepsTheReplicasOfARestoredCluster` had required the bug: that a retired store's shard discards its repair too. It now requires each outcome for its shard.
