# One old disk made the intact replicas delete every shard

- **Found by** an independent tester (a model).
- **Symptom.** A chain had grown from one aggregator to three. The first returned to an earlier snapshot, and a gateway reached it before its peers. The answer was then 120,000 of 150,000 cents, complete and exact, and the peers held no shard.
- **Cause.** The old node adopted the gateway's header with its own placement, under a higher revision. The peers installed that, and deleted what it did not give them.
- **Fix.** An adoption commits the joint quorum of both placements, and no node deletes a shard before its owners have copied it. See [the decision](../decisions/shard-handover.md).
- **Rejected.** Requiring a majority of the adopted header's members: after a total loss they may never run, and the gateways' edits would not return.
- **Test.** `register.TestAdoptionKeepsTheReplicas`, `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, whose planted bugs include the old rule.
