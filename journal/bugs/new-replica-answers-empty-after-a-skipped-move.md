# A new replica answers an empty state after a skipped move (open)

- **Found by** 1 of 12,000 new seeds of `simulation.TestPromisesHoldWhenPlacementsSkipMoves`. It was not shown on real processes.
- **Symptom.** A shard jumps from a, b and c to f, d and b without a move. c and f are partly cut off, and a, d and c each crash. f then answers version 0 of a store whose version 36 was answered before.
- **Cause.** Not established, and no fix was tried. Two of the three new replicas start empty, so R5 and H2 must hold them back until the former replicas have reported.
- **Test.** `simulation.TestNewReplicaAnswersNoEmptyStateAfterASkippedMove`, expected to fail. It is one seed, so a change of the replicas' timing can hide the bug without fixing it.
