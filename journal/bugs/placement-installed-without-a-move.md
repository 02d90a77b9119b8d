# After a total loss, a later placement deleted the resent data

- **Found by** a developer (a model), from reading; independent testers (models) reproduced it in two forms.
- **Symptom.** A node whose bundle had three forgotten repairs started last, or `cluster recover` signed the placement of a lost edit. Versions fell to 0, and every copy was deleted.
- **Cause.** The higher placement number won, and nothing copied the shards.
- **Fix.** `cluster recover` merges the running replicas with the signed ones. A peer's placement cannot be told from moves that a node has missed, so there the former replicas keep the shard, and the new ones fetch it before they recover. See [the decision](../decisions/shard-handover.md).
- **Rejected.** Keeping the running placement, which is how an old disk deleted intact replicas.
- **Test.** `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, `operator.TestRecoveryMergesTheRunningReplicasWithTheSignedOnes`
