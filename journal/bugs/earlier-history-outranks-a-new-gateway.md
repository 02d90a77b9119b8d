# An earlier history still outranks a new gateway's (open)

- **Found by** a developer (a model), by reading. The simulation reproduced it.
- **Symptom.** After a total loss, a member returns on an old disk. If the new gateway runs 0.5.0, the old version is answered. If a former replica returns whose recording starts earlier, the members take its state, and the store is unavailable until its gateway connects.
- **Cause.** [`history_id`](../decisions/history-id.md) is 0 in the first case. In the second, refusing the state would drop days that only it has.
- **No fix was tried.** A returning aggregator of 0.5.0 reports no id either. That case is known only by reading.
- **Tests.** `simulation.TestOldDiskIsNoCurrentStateOfANewGatewayOfAnEarlierRelease` and `simulation.TestFormerReplicaWithAnEarlierStartLeavesTheStateOfANewGateway`, marked.
