# A new replica answers an empty state after a skipped move

- **Found by** 1 of 12,000 new seeds of `simulation.TestPromisesHoldWhenPlacementsSkipMoves`. It was not shown on real processes.
- **Symptom.** A shard jumps from a, b and c to f, d and b without a move. a and c crash, c after it has reported its state. f then answers version 0 of a store whose version 36 was answered before.
- **Cause.** H2 let a replica recover without the state of a stopped former replica once any member was ready, since that member would have fetched it. But b had stayed ready through the move, and had missed every write. d recovered beside it, and the two were a quorum and f's witnesses.
- **Wrong guess.** That a's first write had outlasted the move, as in two other seeds. Printing each recovery with its former states showed d's, with c's state pending.
- **Fix.** The stopped former replica really counts as unreported: the ready members must meet every quorum, or the silent nodes must be too few to be one.
- **Cost.** After a skipped move, a shard with one ready member waits while two other aggregators are silent, one of them with a newer state.
- **Test.** `simulation.TestNewReplicaAnswersNoEmptyStateAfterASkippedMove`. The first seed soon passed without the fix too, after another change. Of 30,000 further seeds with the fix removed, two answered an old version; they pass with it, and are now the test.
