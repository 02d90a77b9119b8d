# A former replica kept a store

- **Found by** 2 of 30,000 new seeds of `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, from 200000. It was not shown on real processes.
- **Symptom.** After a shard had left a node, that node still had one of its stores at the end of the run. No answer was wrong.
- **Cause.** A store's first write outlasted the move, so the deletion of the otherwise empty shard waited for it. The write failed on a full disk, and nothing resumed the deletion. The record stayed in the WAL's buffer, and a later fsync saved it.
- **Wrong guess.** That a failed write leaves nothing on the disk.
- **Fix.** The end of the shard's last such write starts the deletion, unless the shard has a state to hand over. No peer has heard of the failed state, so nothing counted it.
- **Cost.** None.
- **Tests.** `simulation.TestFormerReplicaDeletesEveryStore` has the two seeds. `TestFormerReplicaDeletesAFirstWriteThatHasFailed` draws the time of the move around the first writes; 22 of its 100 seeds failed before.
