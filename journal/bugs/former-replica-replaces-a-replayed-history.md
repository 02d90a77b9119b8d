# A former replica replaced a new gateway's history, as an exact answer

- **Found by** an independent tester (a model).
- **Symptom.** The replicas and the gateway lose their disks, a new gateway syncs, and a replaced node returns. An exact day fell from 90,000 to 60,000 cents and stayed exact, and the gateway got no further ack.
- **Cause.** The new gateway reuses epochs, so the former replica has the higher head. [R8](../decisions/nested-epoch-margins.md) recognized it by an earlier start of recording, which a replay of the tills' history removes, and only on a ready replica.
- **Fix.** `isForeignState` uses no start of recording. A former replica's state that no member has, of a writer that is neither the local state's nor a member's claimant, needs a loss promise, on an unready replica too. A skipped move is exempt. The promise waits for the reports of a majority, since a silent member may have the state.
- **Cost.** By reading, a store waits for its gateway if a leaving replica alone has a writer's first, unacked write and no reported member holds that claim.

## Second fix

The replicas still took the former state under the promise, and the gateway then continued from it. In the tester's run the two days had 90,000 and 60,000 cents before, and 60,000 and 90,000 afterward, both `partial` with a `gateway_replaced` gap.
They now keep their state if [`history_id`](../decisions/history-id.md) proves the former one to be of another history that starts no earlier. The writer alone was not enough: a wrong guess would drop acked data, where it had only added a flag.

The proposal had been to report the shard as copied. That would delete the only copy of the earlier history, so the former replica keeps it.

`simulation.TestFormerReplicaLeavesTheAckedStateOfANewGateway` has the three scripts of `TestFormerReplicaReplacesNoHistoryOfANewGateway`, which expected the refusal and is removed. `cases.TestReplacedNodeFromBeforeATotalLossIsNoCurrentStateOfANewGateway` has a former state that starts earlier.
