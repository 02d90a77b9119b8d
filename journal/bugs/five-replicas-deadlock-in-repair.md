# Five replicas deadlocked during a repair

- **Found by** an independent tester (a model).
- **Symptom.** While a spare copied, another replica restarted. With one of six nodes down, the shard gave 503 for good.
- **Cause.** The spare and the restarted replica each needed the other for a ready majority of the next set, and nothing cancelled the move.
- **Fix.** A repair that keeps its shard from a quorum is cancelled. See [the decision](../decisions/moves-keep-quorums.md).
- **Test.** `repair.TestRepairThatKeepsAShardFromItsQuorumIsCancelled`
