# Sums for a whole replica group

## Problem

After [prepared sums](prepared-sums.md), a scan took 220 µs for each of a node's 24 shards, and more in a drain. For 1,000 pages a second at 24,000 stores, the reads of
cohorts (the chain, regions, attribute values, store groups) may take 0.4 ms a node. No function was hot: a comparison was nine reads of each shard.

Unless marked idle, figures come from one run of this on a shared machine with a load average of 5 to 45. The same binary gave 2.0 and 2.7 ms there, so only large differences count.

```sh
go test ./internal/aggregator/query -run '^$' -bench Page -cpu 1 -benchtime 1803x -drain-pages 601 -only-cohorts \
  -stores 6000 -stores-per-shard 500 -days 100 -baskets-per-store 1667 -returns 2 -chain-mix pages
```

That is 12 shards and ten releases for each page. Parts of a page are from its CPU profile, with `-tagfocus page=drain`.

## The hardware

We had assumed 100 ns for a cache miss, and a few for a miss that overlaps others. Measured over 512 MB on these virtual machines, in ns for each line:

| | Dependent | Independent loads | Independent additions of 64 bytes | Sequential |
|---|---|---|---|---|
| Pages of 4 kB | 502 | 45 | 129 | 5 |
| Huge pages | 267 | 14 | 65 | 2 |

So the cost of the upkeep is its number of scattered lines. Our estimate of 30 µs for a release was ten times too low for the first version.

## Designs that we did not build

| Design | Why not, all *estimated* |
|---|---|
| Immutable versions, copied on write | A release touches most chunks of dozens of rows of 38 kB. |
| Dense arrays for all days and hours | Over 100 MB for each cohort. Encoded pages take a sixth, so only the changes are flat. |
| Updating every side in the write path | It would lengthen the read barrier, and still need a difference between two snapshots: the chain's time and conflicts change the pairs without a publication. |
| One lock from the snapshots to the last read | A scan yields its permit between tasks. |

## What we built

Each kind of cells is a set of slots of each store-day, if the breakdown's slot stands for the whole day minus the other slots. Between two snapshots a source then changes by
the older cells of the slots that entered or left it, plus the logged changes in its newer slots. That one rule covers releases, corrections, closing days, gaps, backlogs and retention,
in both directions. So a scan moves the sums to its own snapshots, and the barrier, pinning and hedges did not change.

| Step | Applying changes, in a page | In the background, for a release | Scan of cohorts in the drain |
|---|---|---|---|
| Each move updates all cohorts at once. This run had the explore mix's chain, with more cohorts. | 1.8 ms | 139 µs | 4.5 ms: slower than the whole page before, at 4.0 |
| A read updates only its cohort, and the rest follows in batches; changes are stored by column | 0.65 ms | 87 µs | 2.7 ms |
| Loading a row's lines before adding to them | 0.76 ms, in whole pages: no gain | 118 µs | |
| 32-bit changes that are prefetched in batches; no second row for today; copies of a snapshot derive `preparedEnd`; huge pages. Not measured apart. | 0.54 ms | 61 µs | 2.2 ms |

| Other changes | Gain |
|---|---|
| The write path keeps a release sparse, and encodes a set's row at every twelfth change | 96 to 70 µs for a release |
| Cohorts only for the attributes that make the classes; another one reads every store's rows in the build | The build took 33 s with two attributes and large store groups, and 8 s with one and small groups. |

Whole pages on an idle machine, one run each, at 2,400 stores with 375 days and 1,000 baskets, which we had not tuned to:

| | Before | After |
|---|---|---|
| Page: mean; p99 | 2.46; 9.2 ms | 1.80; 7.0 ms |
| Page in a drain, with 20 late returns a release | 3.96; 15.2 ms | 3.91; 13.0 ms |
| A storm's write path; background moves; preparation afterward | 237; 0; 2,002 ms | 261; 132; 217 ms |
| Heap | 414 MB | 490 MB |
| Preparation after a start, in CPU time | 7.6 s | 13.3 s |

At 24,000 stores through a storm and a kill, with a window of 8 s, one run held 560 pages a second at a p99 of 94 ms. An earlier commit held about 310, but other work lies between the two.

## A failure: no group when the storm began

One run at 700 pages a second collapsed, and its profile had no read of a group. We had let a storm defer the build, like a shard's preparation. But each preparation restarted
the deferral, so continuous publications kept a node from building at all, and `storesum_query_rollups_pending` did not count the build. Nothing defers it now, and the metric counts it.

We inferred that cause from the code. The next run at that rate used the groups and had no wrong checked answer, but still refused 500 requests. Its CPUs waited 134 s for a busy host.
Of 35 s of CPU in its first 2 s, the write path took 2.6, finding changes 2.0 and applying them 2.8.

That run also shows the design's cost. Without a group, a scan is slower than it was before groups, since shards no longer have sums of cohorts. A node is in that state
after a start, a new store or category, or a release of over 8 MiB, until the build ends. The next section removes the second and third.

## New stores and categories

A chain of 24,000 stores opens one most days, and every node then lost its group at the same moment. The rebuild had a low priority, so the slow scans starved it.

| Option | Outcome |
|---|---|
| Add the store to its cohorts | Not built. Cohorts are ordered by size and deduplicated, so a store can renumber them. |
| Leave the store's shard out | Not built. The shard's sums would have to be subtracted, which is most of a rebuild. |
| The group ignores stores past its own count, and a scan adds them from their shard | Chosen. The old group serves until the new one is built. |
| Read a new category's column from the shards | Not built. It costs nine reads of each shard, which is what groups removed. |
| The tables of changes grow by the new column | Chosen. A new category has no earlier cells, so it needs no encoded sums and no rebuild. Prepared sums survive it too. |

In one run, `--preset large --days 100 --scenario rename --rate 4600`, changed to add a store and a category, refused none of 709 pages a second. The oracle does not know such an edit, so two seeded tests check the answers instead.
The run's p99 was 350 ms, nearly all of it in the generator, whose cores also ran the stores. The edit took 32 s to reach them, sent 793 MB and caused 53,000 dials. We did not look into that, and did not run the old commit.

A moved category or a store's new hours still discard the group. It is then built at the normal priority.

## Merging changes

Applying a change took three passes over a sparse table. Most releases of a storm change the same few rows, so a batch is now summed in a dense vector, and the table gets each column once.
With `-days 40` and whole pages in the command above, on a loaded machine, one run each:

| | Applying changes, CPU s |
|---|---|
| Before | 1.82 |
| Merged | 1.62 |
| And an AVX2 kernel for the dense vector, on a later commit | 1.44 |

We expected a factor of four. What remains is cache misses, on the logged changes and on the tables.

## Distance to the roofline

A quiet scan of cohorts takes about 1.1 ms, of which 0.36 reads the sums. In a drain it takes 2.2 ms against the goal of 0.4: 0.54 applies changes, 0.46 finds them,
0.26 reads, 0.22 reads shards for what no cohort has, and the rest plans and fills tables. A release changes 55 columns of eight sources in about five rows each.
At 14 ns a line that is 31 µs, against 115 now. Untried: deriving the later side of an offset that has no history.
