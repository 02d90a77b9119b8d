# A former replica keeps a store (open)

- **Found by** 2 of 30,000 new seeds of `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, from 200000. It was not shown on real processes.
- **Symptom.** After a shard has left a node, that node still has one of its stores at the end of the run. No answer was wrong.
- **Cause.** Not traced, and no fix was tried. In the one seed that was read, the move ended around the store's first ack, so a first write that outlasts the move is the lead.
- **Test.** `simulation.TestFormerReplicaDeletesEveryStore`, expected to fail. A change of the replicas' timing can make its seeds miss the case.
