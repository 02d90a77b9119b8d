# A late bundle replaces the placement of a restored cluster (open)

- **Found by** an independent tester (a model), who was asked to refute [an earlier fix](restore-merges-toward-a-replaced-node.md).
- **Symptom.** A cluster is restored on the backup's replicas, and acks states. A node then starts whose bundle has a later repair, and the placement changes without a merge. With one replica down, one empty and the gateways offline, a query gets an old version until the first returns. No acked state was deleted. Behind a partition, the new members also accept a revoked token. 0.5.0 fails too.
- **Cause.** `buildAdoption` takes the copied placement for one that never ran. That holds only until a quorum acks on it. With a backup from before all repairs, the same happened before that fix.
- **Option, not tried.** A node that has recovered since the restore answers such a value with a merge of both placements. Only nodes that have not would replace theirs.
- **Test.** `cases.TestLateBundleKeepsTheReplicasOfARestoredCluster`, expected to fail. It checks the placement, since the old answer also needs a replica that is behind.
