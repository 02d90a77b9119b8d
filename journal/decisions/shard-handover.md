# A shard changes owners only by a copy

## Problem

A node deleted a shard as soon as its catalog no longer named it. That is right after a move, which ends with a barrier on each new replica.
But a placement can arrive without its moves: an old disk adopts a header and keeps its own placement, a bundle has repairs that a total loss made the others forget, or a merge of forks takes one side.
Independent testers (models) made intact replicas delete every copy in all three ways.

## Options

| Option | Verdict |
|---|---|
| Keep the running placement | It is the cause of the first case. |
| Take the branch that has moved | Alone, it loses what the other branch has acked. |
| Delete only after a completed move | It still trusts a catalog, and a lagging node cannot tell a skipped move from one that it missed. |
| Proof before deletion | Not enough alone: empty owners recover from each other, and answer version 0. |
| Proof before deletion (H1), a recovery that waits for former replicas (H2), and a joint quorum wherever two placements are known | Chosen. |

H2 needs the former replicas' reports before the new ones recover. [R5](outdated-placement.md) already makes replicas without a witness wait for all aggregators but one, which intersects each old quorum.
Two details of R5 had to change for that. A witness must be ready for every store, and a former replica's report must outlast its restart.

The owners do not send their heads to the former replica. The former replica sends its heads once, and each owner answers with the shards that it has copied, so a status stays small while 16,000 stores are handed over.
The promise travels with the state. Without it, a state from a backup would look current on its new owner.

A merge of forks where only one side has moved takes that side's placement without a joint quorum, unless a quorum runs the other. A joint quorum with nodes that are about to be restored would spread their restore's promise to the intact replicas, and make current data unavailable.

## The format

The joint quorum needs a flag, since `Next` can hold the only copy and every other move may be cancelled. Raising the catalog's `format` would strand gateways of 0.5.0, which refuse a higher one, although they never use the flag.
So only an update for aggregators and commands states format 8, and only while a merge is in progress.

## Wrong guess

I assumed that the records read at a change of catalog are final. The simulation showed, in 2 of 3,000 seeds, a first write that ended after the move and stayed on the disk for good.

## Costs

- Disk space is freed a heartbeat later, or only after the upgrade of a majority of the owners. A node that is removed from the chain at once may keep its copy. In 15 replacements on one machine, none did.
- After a total loss, a shard that a lost edit has moved is unavailable until a majority of both sets runs.
- A sole replica that gets a shard without a move waits up to 0.6 s for its peers. It is not protected against a partition.
- Two replicas that restart together, beside two silent aggregators, wait until one is ready for all stores, and not for the first.
