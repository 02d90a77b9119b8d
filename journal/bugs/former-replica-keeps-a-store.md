# A former replica kept a store

- **Found by** 2 of 30,000 new seeds of `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, from 200000. It was not shown on real processes.
- **Symptom.** After a shard had left a node, that node still had one of its stores at the end of the run. No answer was wrong.
- **Cause.** A store's first write outlasted the move, so the deletion of the otherwise empty shard waited for it. The write failed on a full disk, and nothing resumed the deletion. The record stayed in the WAL's buffer, and a later fsync saved it.
- **Wrong guess.** That a failed write leaves nothing on the disk.
- **Fix.** At the end of the shard's last such write, the node reads its records again, and hands the shard over or deletes it.
- **Failed attempt.** To delete without reading the records. In 1 of 3,000 new seeds (402806), another store's failed write had been saved meanwhile, and the checker refused its deletion.
- **Cost.** One more exchange of reports.
- **Tests.** `simulation.TestFormerReplicaDeletesEveryStore` has the three seeds. `TestFormerReplicaDeletesAFirstWriteThatHasFailed` draws the time of the move around the first writes; 22 of its 100 seeds failed before.
