# A store is unavailable after a majority has visibly lost it

## Problem

A replica that starts empty copies from its peers. If two of three do, the third may have missed the last acks, and [an exact answer lacked them](../bugs/versions-fall-after-majority-loss.md).
The disks and messages are the same whether the survivor was behind or not, so both cases need the same refusal.

## Options

| Option | Verdict |
|---|---|
| A new flag in answers | Versions would still fall, and every reader of coverage would need the flag. |
| The promise of a restore (R7) | Chosen. Queries, feeds, backups, store health, `clear-gaps` and gateways of 0.5.0 already handle it, and it spreads and lasts like any promise. |
| An empty replica copies nothing before all peers have reported | It needs no saved state, but leaves one copy for as long as a peer is down. |
| The mark of an empty replica only in memory | A restart after the copy hides it. The simulation catches that as a planted bug. |
| The mark in the file `replica`, saved before the first copy | Chosen. A start that copies nothing writes nothing. |
| One mark for each shard | Two replicas with different damaged stores would make the whole shard unavailable. |

The promise was 2,000 epochs higher, so that a later restore's 3,000 would still outrank the gateway's next epochs. That left no margin for old disks, and was [replaced](nested-epoch-margins.md).

Four cases need no refusal: a survivor that has committed an exclusion holds every ack, so does a majority of former replicas [after a skipped move](skipped-move-evidence.md), so does a [final state from a backup](../bugs/rolling-restore-strands-retired-stores.md), and replicas that all lack a store answer that it is missing.

A [damaged WAL](../bugs/damaged-wal-hides-a-majority-loss.md) counts as an empty disk.

## Costs

- After such a loss, each store waits for its gateway, also if the survivor was current. A store without one needs `cluster clear-gaps`, which leaves its history flagged. A restore from a backup avoids that for retired stores.
- A restart of all replicas while a store's first version is on one of them looks the same, and waits for the gateway too.
- The mark is erased up to 250 ms after the replica is ready. A crash in between counts it as empty once more.
- An empty replica does two more small fsyncs, and takes no push until it is ready.

## What remains

A majority of *old* disks shows nothing. Its disks and messages equal those of an ordinary restart of the cluster, which must answer for offline stores.
