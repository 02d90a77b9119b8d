# Why the placement map needs no Raft

## Problem

Shards move while stores write and analysts read. Two nodes that act on different maps must not form disjoint quorums, and
an interrupted move must resume.

## Options

This was decided by argument. Only the third option was built, so there are no comparative numbers.

| Option | Assessment |
|---|---|
| Compute placement from the node list (hashing) | Editing a file would move data, and nodes with different files during a rollout would disagree about quorums. |
| A Raft group among the aggregators | Gives an order to concurrent writers. It needs its own membership changes and its own recovery from old and empty disks, and a Raft voter may not forget its log, which our nodes are allowed to do. |
| One writer: the operator's output directory | Chosen. |

Consensus chooses between competing proposals, and there are none. Only an operator changes the map, and already needs one
directory to do so, because it holds the certificate authority's key and the code numbering. A revision is fsynced there
under a file lock before any node sees it, so a revision number names one catalog, and "the higher revision wins" is a
sufficient merge rule.

What Raft would not have removed is the safe transition between two replica sets. That is a joint quorum: revision n+1 sets
`Next`; every live node in `Next` passes a read barrier under that placement number; revision n+2 sets `Replicas = Next`.
Clearing `Next` instead is always safe, since each joint quorum contained a majority of `Replicas`.

There is no progress file. A resumed command finishes the step in the catalog and plans again from there.
`TestMoveResumesAfterInterruptionAtAnyRequest` cancels a move from 3 to 6 nodes at every seventh request, and each resumed
run ends with equal shard counts.

## Costs

- Nothing moves automatically when a node dies. The other two replicas serve until an operator acts.
- A restored backup of the directory is a second writer. Each command first compares its catalog with every node that responds, and refuses if one is newer or different. It cannot detect a newer revision that exists only on unreachable nodes.
- A joint quorum needs a majority of the old replicas, so a move cannot repair the loss of two of three. Those nodes restart under their own ids on empty disks.
- A plan made in the middle of a move may choose other replica groups than the first plan, and copy more.
