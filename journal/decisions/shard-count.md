# Growing from 3 aggregators to 48, and 100,000 stores

## Problem

A replica group needs a shard, and shards never split. 2,400 stores in 12 regions on three nodes have 12 shards, so 12 of 48 nodes would stay empty. And a chain had at most 65,535 stores.

## Options

| Option | Verdict |
|---|---|
| Split a shard in place | Not built. A store's shard is fixed in the signed headers, in the merge of forks, in every segment's directory, and in backups. A gateway of the previous release refuses a catalog that changes it. An old disk would have to convert at its start. |
| 64 shards for every chain | A page pays for each shard, and the reference chain would have five times as many. Not built. |
| `planned_aggregators` sizes new shards | Chosen. It does not help an existing chain that needs more groups than it has shards, without new stores. |

New stores already got new shards. From 2,400 stores on three nodes to 48 nodes (`TestChainGrowsFromThreeAggregatorsTo48`):

| Stores at the end | `planned_aggregators` | Shards | Fullest node over the mean |
|---|---|---|---|
| 2,400 | 48 | 72 | 1.11 |
| 24,000 | Not set | 12, then 48 | 1.00 |
| 100,000 | Not set | 12, then 60 | 1.08 |

## Design of a split, not built

1. A signed header gives a shard's stores two new codes, with the parent's current replicas, and leaves the parent empty. No code is reused, so no sums or caches of the parent can be taken for a child's. Ordinary moves follow.
2. The replicas' state is per store, and needs only the parent's exclusion copied to the children. An adoption must place them on the parent's committed replicas, not on the signed ones. A merge of forks must keep one branch's split.
3. Segments are indexed by a store's index in its shard. A child links the parent's files with an index map, in one checkpoint of a new format, and recomputes its span totals. An old disk or a backup does the same when it opens.
4. Each replica builds the children's sums before the commit. Otherwise all would build at once.
5. Layouts, sub-queries and clients' version directories assume that a store keeps its shard, and must be discarded at a split. Gateways of 0.4.0 refuse such a catalog, so the command must wait for their upgrade.

An error in step 3 or 5 gives one store's cells to another, so the simulation and the fault checker need splits first.

## On real processes

`TestChainGrowsFromThreeAggregators -grown-node-count 48` failed twice on four cores, with no quorum for the catalog although no node was silent. I first blamed exclusions under overload, and the register's
[quorum recovery](quorum-recovery.md) did not help. Each command read the record from all aggregators at once, and each read is a Paxos round, so 48 proposers preempted each other.
With three reads every 500 ms, the test passes in 43 s, under queries.

That test sets `planned_aggregators`, so we ran a variant for default chains: 2,400 stores in 12 regions on three nodes, one real gateway in each region, then `cluster apply` with 45 more nodes and `cluster rebalance`.
All 48 processes shared five cores of a loaded machine. Each node's answer was then compared with the gateways' totals. There was one run of each, and no query load.

| Stores at the end | `planned_aggregators` | Result | Stores on a node |
|---|---|---|---|
| 2,400 | Not set | 26 s. **12 nodes stay empty.** | 0 or 200 |
| 2,400 | 48 | 27 s | 134 to 167 |
| 9,600 | Not set | 235 s. The command lost its quorum once, and was rerun. | 543 to 619 |
| 24,000 | Not set | **Not finished** in 20 minutes and 12 runs of the command, after three single runs had failed too | |

So a default chain uses 48 nodes only once it has added stores. At 24,000 the cores were saturated, each node had a tenth of one, and most commits missed the catalog's 5 s timeout. Moves advanced between the failures.
Starvation is the likely cause, but no profile shows it, and only 48 nodes with cores of their own can tell. One of the failures was [a bug](../bugs/catalog.md#edit-conflicts-with-itself).
The cost of 48 shards as a default was not measured again after [group sums](group-sums.md), which removed most of a page's cost for each shard. Do that before building the split.

## 100,000 stores

No file or message has a 16-bit store code. Layers, overlays, exception pages and selections have 16-bit indexes within a shard, which holds at most a 48th of the chain. The limit is now 131,071.

The first storm was not completed: `bench storm-hour --preset large --stores 100000 --offline-stores 25000 --days 8 --baskets-per-store 300 --aggregators 12 --cores 2 --rate 10`, on 32 cores.
`init` took 52 s, and within 7 s of their start the aggregators answered a chain-wide query with every store's version. The 98,375 stores had not finished connecting and sending their first hours after 2 minutes, when I stopped the run.
They shared 8 cores, and each aggregator needed about 16,400 of its 20,000 descriptors.

With 15 aggregators that shared 20 cores, and 12 for the stores, they connected in 73 s, and [the storm](../../docs/internals/performance.md#failures) drained in 5.4 s. We did not find out whether cores or descriptors had been the limit.
