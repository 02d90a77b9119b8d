# Columns from the scan to the reply

## Problem

The goal is a page of 1.5 ms of CPU, from 12.8. A page made about 5,500 allocations over six aggregators: its sums were records by row,
its coverage was built shard by shard, and its queries were planned again for each request. Each measure was named throughout the engine.
Later, readers are to answer from chain-wide sums without fan-out, so the steps after the scan must not know where sums come from.

## Design

There is one engine, and each stage replaced its predecessor in place.

- **Plans** are [cached](../../docs/internals/execution.md#rounds) by a digest of the query with its scope and store lists. Results are not.
- **`scan.Source`** has three methods, and is all that a scanner knows of sums. Its one implementation reads this node's shards and cohorts.
- **`scan.Table`** holds one column for each accumulator, in arrays from a pool of size classes. Peers send [the same columns](../../docs/internals/formats/subquery.md).
- **The evaluator** computes a whole column at a time, with its bounds and comparisons, into a workspace that the reply releases.
- **Coverage** is one chain-wide index of bitmaps, of which a request takes a view.
- **Measures** come from `Catalog.ListMeasures`: unit, source, grain, bound rule and first day. `TestMeasureNeedsOnlyItsDefinition` adds one over an existing source.
  No setting of the catalog adds one yet, a new source still needs storage and the gateway, and a definition has no threshold, since the engine applies none.
- **Weekly breakdowns** have running totals in each shard, for the presets.

`TestAnswersEqualThoseOfAnotherBuild` records the answers to seeded random batches in one build, and compares them in another, with their coverage.
The old engine and the new one agree on 48 seeds. The test needs `-answers`, so the default run skips it.

## Figures

All are from a loaded machine. Six aggregators share four cores, with 24,000 stores, 35 days and eight closed loops of the storm benchmark's requests, without a storm.
Runs of one build differ by up to 40% in CPU, and by up to 15% in allocations for pages. The sampled replies were identical in all builds.
The later builds also have the frames that replaced gRPC, and other changes of the same hours, so **not all of the gain belongs to this work**.

| For each request; median (range) of three runs | CPU before, ms | After | Allocations before | After |
|---|---|---|---|---|
| Pages | 11.3 (10.6 to 11.9) | 7.9 (6.8 to 10.0) | 5,500 | 2,300 |
| Explore | 25.5 (21.1 to 28.8) | 23.3 (21.7 to 25.1) | 8,800 | 5,600 |
| Managers | 4.8 (4.7 to 5.3) | 3.8 (3.5 to 4.4) | 3,200 | 1,800 |
| Polls (304) | 1.8 (1.5 to 1.9) | 1.4 (1.0 to 1.8) | 1,200 | 600 |
| An extract of 38 MB | 980 (790 to 990) | 890 (690 to 950) | 650,000 | 200,000 |

Only pages and managers have ranges that do not overlap. One run cannot show a single step's gain in CPU, so each step has its own measure:

| Step | Allocations of a page, one run | Its own measure |
|---|---|---|
| Before | 5,984 | |
| Cache of plans | 5,892 | A poll: 1,392 allocations, then 880 |
| Chain-wide coverage | 4,874 | 5.3% of a page's profile, then 1.8%. `BenchmarkCoverage`: today 33 µs, then 6.5; a year 83, then 35 |
| Table and evaluator, with the frames | 3,274 | `BuildResult` 7% of the profile, then 5.4%. `BenchmarkPanel` by store: 3.0 ms, then 1.7 |
| Source, pooled scanners and arrays | 2,495 | An extract: 644,000 allocations, then 192,000 |
| A ranking's table sized once | 2,537 | Growing it was 3.7% of the profile. The gain was not timed by itself |
| Weekly running totals | | Categories of 2,400 stores over 91 days, compared, with weekly cells: 7.0 ms, then 0.64 |

The storm benchmark has no weekly cells. `BenchmarkPanel -weekly-cells` has.

## Wrong guesses

- Columns in slabs that double, without a pool, allocated 900 kB a page, and made an extract slower than before. `CollectEarly` touches as much memory as was allocated, which doubles the cost.
- Deriving each side's weekly sums from the side before it gained nothing for wide reads. Nine tenths of their time went to the left-out stores, week by week.
- The path was not where most of the time is. The profile is flat, and the sums' reads, the ranking and the fan-out remain.

## What remains

The path still allocates: tasks, groups, the messages of the fan-out, and the reply's dimensions. Shares are of a page's CPU after the last step but one.

| Share | Work | Plan |
|---|---|---|
| 18% | Ranking stores | An image of all stores on the reader. In 4.5% of the rankings over 500 stores are candidates, which gives 73% of the records: few stores have sales in the category, or the order is by a bound. |
| 15% | Other scans | A `Source` of chain-wide cohort sums, with weekly totals |
| 6% | The reply, half of it gzip | A binary reply without base64 and gzip. It needs the page and the Go client. |
| 5% | `BuildResult`, a quarter of it flags | Flags as one bitmap for each column |
| 2% each | Planning, left-out stores, listing tasks | Chain-wide bitmaps; no tasks on a reader |
| The rest | Fan-out, barrier, HTTP, scheduler, collector, maintenance | [Cuts](cuts.md) remove the first two |

The reply, `BuildResult`, planning and the left-out stores take about 1.5 ms together at 10 ms a page, so the goal needs those steps as well as readers.

Weekly totals serve only reads of over half of a shard's stores, with a preset's offset, and catalogs of up to 2,048 columns. Other compared reads of categories, and those by week,
still read each week of each left-out store. From the 7.0 ms above, that is an estimated 300 ms for a year of 24,000 stores.
