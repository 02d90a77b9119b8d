# One death at the start of a move stopped the shard

- **Found by** an independent tester (a model).
- **Symptom.** No ack or answer until the node returned.
- **Cause.** The joining node needs a report from every new replica, so the new set had no ready majority.
- **Fix.** The command cancels the moves of shards that have no quorum in two checks 2 s apart, and starts them again when the node responds.
- **Cost.** About 4 s of outage, and the copy starts again. Only a running command can do it.
- **Tried and rejected.** Relaxing recovery: a joining node's old disk could then answer from before the move.
- **Test.** `operator.TestMoveIsCancelledWhileAReplicaOfItIsDown`
