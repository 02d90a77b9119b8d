# A restore from an old output directory undid later moves

- **Found by** an independent tester (a model).
- **Symptom.** A chain grew from three aggregators to six after its backup, and the first three were restored. The result was two clusters, and the next `cluster apply` deleted the intact copies.
- **Cause.** The first `cluster recover` forked, and the merge took the aggregators and the placement from its base, which was the stale side.
- **Fix.** The merge lists the aggregators of all branches, without removed ones, and takes the placement of the branch whose headers have changed it. If both have, differing shards get a joint quorum. See [the decision](../decisions/shard-handover.md).
- **Rejected.** A joint quorum in every case, which would mark the intact shards as restored.
- **Test.** `signed.TestRecoverUndoesNoMove`, `signed.TestRecoverReturnsNoRemovedAggregator`
