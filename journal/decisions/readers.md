# Readers: queries at cuts

## Problem

A chain-wide page passed a read barrier on each replica group, received each shard's status with its sums, and waited for the slowest group. A 304 took the same fan-out.
[Cuts](cuts.md) let one node prove that its derived data is current. This entry is about the queries on top of them: what every node must hold, what it may hold, and what is left for the replicas.

## Design

[Execution](../../docs/internals/execution.md) describes the steps.

| Decision | Reason | Alternative |
|---|---|---|
| Only the stores' summaries are mandatory. Sums are optional *parts*, labelled with their cuts. | A part can be dropped or be loading at any time, and no answer changes. Owners are also its oracle in tests. | One mandatory state: a start or a new catalog would then stop all queries for the length of a load. |
| A frame has whole summaries, not coverage derived from them. | Coverage depends on the catalog, so an edit then needs no cut and no frame. | The old `ShardStatus`: smaller, but sent whole for one changed store, and valid under one catalog. |
| The first request after a frame derives the chain's status. | An idle reader does nothing, and applying a frame under the node's mutex copies one shard's list. | Deriving it in the frame's worker would repeat it for cuts that no request reads. |
| A kept cut follows the shard's newest sums while they show its versions. | An idle shard keeps one cut forever, while builds, checkpoints and catalogs replace its sums. | A fixed snapshot pins old files, is never prepared, and needs a cut for each edit. |
| A part serves a whole group of queries or none. | Sums over all shards cannot be divided. | |
| If no replica serves a shard, the batch starts again without it. | A part may already have counted that shard in another query. | Marking it unavailable in place, as before, would give two panels different stores. |
| An owner waits up to 200 ms for a cut. | A quorum can confirm one first, and a sub-query needs all 24 shards of a group. | Refusing at once can fail on all three replicas. A storm with a kill had 1 failover in 3,477 requests. |
| A bulk scan keeps its cuts for 10 s. | It can queue for 4 s, and a cut is released after 2. In a storm, the second round would repeat the whole batch three times. That is by reading. | Pins for every batch, as before |
| Multi-day cells send their ranges to owners. | Only stored data of old gateways has them. | An index of them in each frame |
| Restored stores are subtracted with their owners' sums. | One store that had not reconnected sent every query of categories to the owners of all stores. | Omitting them from the cuts: the catalog decides who is restored, and can change without a cut. |

The early scan, the statuses in sub-queries and their refresh, the round that only confirmed a tag, pinned snapshots and their loss are deleted.

### Tags

The old tag hashed the clock, so every open page reloaded each quarter of an hour. Without the clock, a dark store would never turn `behind`.
The tag now hashes the time's effects: for each distinct progress of the selected stores, whether it is behind or overdue, and the `through` that it gives.
That also decides the coverage of any part of those stores, which `stores_of` needs, except the empty part. So a batch has two tags, and a 304 accepts either.

`TestEqualTagsMeanEqualAnswers` moves only the clock. It missed one case, which the fault checker found with clocks 60 days apart: a range before the hourly retention and one after it hashed alike.

## Figures

All are from a loaded machine, whose load average was 60 to 260 on 32 cores, with one run each. Times there are inflated and differ by a third between equal runs, so prefer the shares.

Six aggregators shared five cores, with 24,000 stores, 22 days and no storm. CPU is the sum of their profiles.

| Sums from | Pages a second | CPU ms a page | Owners' scans | Refused |
|---|---|---|---|---|
| Owners at cuts, with their replica groups' sums | 185 | 14 | 35% | None |
| Owners without those, and no part loaded | 149 of 185 | 31 | 74% | 326 of 3,135 requests |
| Both parts, and owners for 45% of the pages | 377 | 8.6 | 22% | None |

About 14% of the last row is probes and ticks, which do not grow with the pages. **The second row is what a node costs until its parts have loaded**, so it must stay unready meanwhile.

`BenchmarkPage -stores 24000 -days 15 -baskets-per-store 300 -chain-mix pages` has one process, and no HTTP or encoding. A page took 2.9 ms, and 1.9 ms if it needed no owner.

| Change | Its own measure |
|---|---|
| Tags, postings and limits from sums and caches of the chain's status, without a visit to each shard | Postings: 0.8% of the cluster's profile, then 0.3%. Hashing the stores: 0.4%, then too small to see. |
| Lists of columns cached by themselves. The preset pages have over 120,000 distinct queries and 650 such lists, and the cache holds about 8,000 plans. | Planning: 7.6% of the benchmark, then 5.8% |
| A tag treats all cohorts that are behind, or have the whole range, as one | 3.0%, then 2.2% |
| A block's rows get their flags once for all sides | `BuildResult`: 14.4%, then 12.1% |
| A local cut is scanned without the contexts and timer of a hedge | Not timed. They were about 1%. |
| A busy node hedges after 20 ms, not 3 | Not shown: the runs were too slow to be busy. They hedged 7% of the requests, and three of four hedges lost. |

`TestAnswersEqualThoseOfAnotherBuild` agrees with the engine before cuts on 24 seeds. A later fix removed a row of nulls that both had, which changes two seeds.
One answer differs by design: a store that a cut marks unavailable has no state in it, and so no longer counts toward the chain's median.

## Wrong guesses

- The first byte of a load was that of the exchange of expired days, so no part ever loaded from a peer. Every test passed, since owners give the same answers. Only a profile showed it.
  `TestEveryNodeLoadsItsReaderFromBothGroups` now counts who serves.
- I gave each request the statuses of all shards. A query that `stores_of` had left empty then took doubts from shards that it had not confirmed. The comparison of builds found that.
- I expected the call to an owner to matter. Without its scan it is 6% of the benchmark, and a third of that is estimating the scan. A batched frame or a hand-written codec would gain about 1%.
- Planning from the time of the last status that was built would save building a few. An idle chain could then repeat a stale guess forever, so I took it out.

## What remains

- Rankings under a product filter are about two thirds of the owners' time, and heat maps under one an eighth.
- A shard without a quorum cannot be subtracted, so partial pages then take their categories from the owners of all other stores.
- A node whose own reader lags for a second answers that the stores are unavailable. Before, it asked other replicas.
- A request still allocates about 600 objects, its sets of stores among them.
