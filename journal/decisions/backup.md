# Backup and restore

## Problem

After a loss of all central disks, the stores sent their cells again. A retired store has no gateway, so its history was gone.
`verify` then compared three empty copies and counted the store as agreeing.

## Where the copy comes from

| Option | For | Against |
|---|---|---|
| Copy one replica's segment files | Disk speed | Segments differ between replicas, so a failover or a shard move makes the next backup a full one. The WAL has states that no majority holds. Not built. |
| A file of deltas for each run | Cheapest backup | A second data format, chains that need compaction, and the join is paid during the outage. Not built. |
| Join deltas into a storage directory, hard-linked from the previous one | Any replica will do; every join checks a digest; a restore is a file copy; no new data format | The first backup pays for the join and the merges. Needs hard links. **Chosen.** |

The mirror already had the protocol (a barrier, then only visible states), so its copier is shared, and the server side is one route.

## Numbers

2,400 stores, 30 dense days, 3.2 GB; 6 cores for the command; load average 50 to 130 on 32 cores, so compare CPU time.

| Run | Wall | User + system | Written |
|---|---|---|---|
| First backup, two runs | 32 s, 42 s | 107 s, 106 s | 9.5 GB, 9.0 GB |
| The same with a checkpoint at 512 MiB of WAL in place of 192 | 47 s | 106 s | 8.2 GB |
| No change (links, and a scrub of everything) | 1.0 s | 1.1 s | 66 MB, the WAL's preallocation |
| After the storm | 4.8 s | 8.9 s | 0.4 GB; the backup adds 105 MB |
| Restore, three runs | 3.3 to 4.8 s | 10 to 18 s | 3.3 GB |
| `cp -r` and `sync` of the same files | 4.8 s | 2.5 s | 3.2 GB |

I guessed that repeated merges dominate the first backup. The larger WAL gained nothing, so the default stays. A restore is at the speed of a copy.
Not measured: 400 days, where a shard is 17 checkpoints and merges will cost more; a cold cache; the effect on query latency.

## Epochs after a restore

A restored disk is an old disk, which the protocol tolerates on a minority. On all replicas, promises are forgotten too:

- A replacement gateway would get an epoch that its predecessor had used since the backup, and reuse version numbers. A restore
  therefore promises the backup's epoch plus 1,000 to no claimant. Every gateway is superseded and claims again.
- Aggregators that started empty granted epoch 1 to a gateway that had written in epoch 4. The backup's
  older state at epoch 4 then outranks the newer one, and a late restore would fence the gateway. A claim now asks for more than the disk's saved epoch.

Each fix is needed by itself: without the margin, a test sees version 2,000,000,000 with two totals; without the saved epoch, the next backup cannot join the store.

Versions do fall between the restore and a store's reconnect. The alternative is to make each store unavailable until then. That refuses every
chain-wide query while one store is offline, and cannot tell a retired store from an offline one. `min_versions` gives the refusal to those who want it.

## Found on the way

- A store that is removed from the chain file and has version 0 was taken for a mistyped id. After a total loss, answers without its history
  were therefore `complete`. The catalog now records `has_history` at the removal.
- A scheduled backup with `--keep` would have copied the loss and then deleted the good backups. The join keeps the newer state, and the run fails.
- `verify` also passed replicas that were not ready (all show version 0), and a single replica compared with nothing.
