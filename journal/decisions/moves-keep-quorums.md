# A move never costs a quorum

## Problem

A move needs a majority of two sets, so it can stop a shard that its old replicas alone would serve. The planner and the commands checked only silence.

## Rules

| Rule | Rejected alternative |
|---|---|
| A repair is cancelled after five checks in a row in which a majority of the replicas responds, and none passes a barrier. | Cancelling at the first, which would let overload starve every repair. |
| A repair is cancelled if its target reports a failing disk. | A timeout, which a large copy can also reach. |
| No repair starts away from a node that a replica's in-sync set has. It counts as blocked. | Adding the target to the set before a move ends, which narrows the window and cannot close it. |
| Each step replaces the replica that keeps the fullest zone smallest. | Pairing by zone name, which has no answer where the zones change. |
| New shards go only to nodes that hold some, and move with the others. | Writing the new nodes' bundles before the commit, which would leave the edit waiting for them. |

A [merge](shard-handover.md) is never cancelled.

## Costs

- A cancelled copy starts again.
- A target whose disk fails only on large writes can be chosen again once a small one has succeeded.
- Writes that wait for a dead member of an in-sync set still need the operator.
- The simulation does not run the real planner. Its rules have only examples as tests.
