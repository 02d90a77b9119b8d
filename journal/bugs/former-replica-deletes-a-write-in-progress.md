# A former replica deleted a state that it was still writing

- **Found by** the simulation, after another fix had changed its timing.
- **Symptom.** A node deleted an acked state that no majority of the new owners held. It had not yet reported that state, so no quorum had counted its copy.
- **Cause.** The shard moved away during the node's first write to it. The shard looked empty, and empty shards are deleted at once.
- **Fix.** A shard with a write in progress is not empty.
- **Test.** `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, at seed 66.
