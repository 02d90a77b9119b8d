# A late bundle replaced the placement of a restored cluster

- **Found by** an independent tester (a model), who was asked to refute [an earlier fix](restore-merges-toward-a-replaced-node.md).
- **Symptom.** A cluster was restored on the backup's replicas, and acked states. A node then started whose bundle had a later repair, and the placement changed without a move. With one replica down, one empty and the gateways offline, a query got an old version. It also undid the restored cluster's own repairs, whose numbers were lower. 0.5.0 fails too.
- **Cause.** A node imposes a placement with a higher number, which is right only until a quorum has acked on the restored one.
- **Fix.** An imposed placement from before the restore is marked. A node that holds a state of an epoch after the restore, [in a shard that would move](ack-in-another-shard-discards-a-late-repair.md), answers with its own placement, which prevails. The state is the evidence, so nothing more is saved, and the [handover](../decisions/shard-handover.md) still fetches whatever the late node holds.
- **Rejected.** A merge of both placements would wait for nodes that hold nothing. A commit of a much higher number, once the restored cluster runs, would re-form every quorum after each restore, and leave the first acks unprotected.
- **What remains.** Until the answer arrives, a node without such a state uses the late placement. It cannot recover under it while a holder runs. `cluster recover` with a fork that has signed the later placement merges both only if the restored cluster responds.
- **Tests.** `cases.TestLateBundleKeepsTheReplicasOfARestoredCluster` and `register.TestLatePlacementYieldsOnlyToOneInUse`.
