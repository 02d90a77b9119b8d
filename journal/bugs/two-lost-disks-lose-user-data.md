# Two lost disks of five lost a sign-out or a store list

- **Found by** a model that read the rule for a restarted replica.
- **Symptom.** A write was confirmed on three of five aggregators. Two of those lost their disks while the third was down, and the cluster then answered without the write.
- **Cause.** A started replica caught up from any majority of other nodes, also from ones that had just started. With three aggregators that is every node, but with five it is not.
- **Fix.** It catches up only when the unread voters and the ones that may have lost data are no majority. That is the register's rule.
- **Cost.** Two of five that restart together wait for an absent third. So does a restart of all.
- **Tests.** `userdata.TestConfirmedWriteSurvivesTwoLostDisksOfFive`, and `userdata.TestStartedReplicaWaitsExactlyWhileAWriteCanBeHidden`, which enumerates the writes of up to nine voters.
