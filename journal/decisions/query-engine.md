# The query engine

[rollups.md](rollups.md) and [row-bounds.md](row-bounds.md) replaced the scans, the multi-day rules and the ranges below.

**Problem.** One engine has to give the null-row and `unallocated` rules of the query API for any mix of nine dimensions and five
filters, answer the dashboard shapes in about a millisecond, and return a million rows without an allocation per row.

All times are from `go test ./internal/aggregator/query -bench Query -cpu 8 -stores 2400 -days 30` (dense cells, one node, no barrier or HTTP),
as the best of 2 to 4 alternating runs. The machine was shared, with a load average of 35 to 150 on 32 cores, and unchanged code moved by up
to 50% between runs. Differences under that are not evidence. The storage kernels changed between rows, so compare only within a row.

## Layout of the sums

| Option | Outcome |
|---|---|
| One dense array over stores, times and products | Not built. A range of 1970 to 2149, or three sparse dimensions, would be refused for rows that do not exist. |
| A hash table by row key | Not built. It costs a lookup per cell, and a sort afterward. |
| A block of product groups for each (time bucket, store group), allocated on first use | Chosen. A lookup serves 500 products, merging adopts pages, and a block is the unit on the wire. |

Products are classified once per query as inside, overlapping or outside, from their member lists. Overlapping products are one more group
in the block, so `unallocated` needs no code path of its own in the scan. Every step is linear, so a group that has most of a shard's
stores can read the rollup and subtract the rest: Q6 reads 40% of the cells and not 60%.

## Changes, each measured alone

| Change | Before | After |
|---|---|---|
| Add sums lane by lane, with only the needed measures, instead of copying 8 measures per cell | Q5 1.51 ms; week by category 4.10 | 1.00; 2.32. No visible change in Q1 to Q4. |
| Recycle pages and row buffers | Q5 0.93 ms and 976 KB; Q4 0.76 ms and 223 KB | 0.75 ms and 420 KB; 0.47 ms and 57 KB |
| Choose the access by estimated cost, in place of a fixed product count | 100 categories by store 95 ms; store by category 201; comparison by category 300; 60% of stores by category 45 | 5.3; 117; 114; 26 |
| Sum multi-day cells per shard and day, and do not copy them | Q2 12.0 ms; Q3 12.6; Q4 3.1; Q1 0.51 | 0.82; 0.53; 1.0; 0.03 |
| Add own-day counts once per run of stores (same commit; the copying above was about 12 ms of this shape) | Comparison by category 116 ms | 45 |
| Peers return only their top rows (24,000 stores, 12 nodes, `-cpu 1`, so total CPU time) | Q4 8.2 ms and 3.3 MB | 5.4 ms and 1.2 MB |

Q6 stays at about 120 ms. Its profile is the storage kernel and page checksums; adding to the table is 5%.

## Wrong guesses

- **Multi-day cells are rare.** Both the storage interface and the first scanner listed them one by one. The storm benchmark's cells have
  none, so no profile showed it. Simulated stores with late uploads, never settled, have one on nearly every day, and with one per store-day
  Q2 was 15 times slower. `BenchmarkQuery` now includes them.
- **The same guess broke comparisons.** Leaving out every store-day under a multi-day cell kept 54 of 2,880 store-hours of a simulated
  chain. Such cells now disqualify a day only above 5% of its sales, which keeps 2,562.
- **A rollup can count store-days.** "Has any cell" is not additive under corrections, so rollups count cells. Using that count would give
  nearly every category a range, although the daily breakdown makes its figure exact. Store-days take a pass of their own over the
  product-by-store rollup.
- **Per-catalog tables are cheap to build.** Keying calendars by `fmt.Sprint` was half of the 70 ms that a 24,000-store layout took, which the
  first query after each revision paid.

## The range of a comparison

A strict bound adds all of a side's folded sales to each category, which is wider than a slow category's whole sales and so says nothing.
The range instead assumes that each missing own cell was as large as the other side's mean cell, capped by the folded sales. Cells that fold
are the small ones, so this usually overstates them. The documentation calls it an estimate. It was not calibrated against raw baskets.

## Checking

`TestQueriesMatchReference` compares 1,600 random queries with a cell-by-cell evaluator, on 1, 3 and 6 nodes, while cells are corrected and
checkpointed. It passed on its first run, which proves little, so 13 faults were planted one at a time: among them a wrong sign on
subtracted stores, a filter without the repeated hour, a span that ends past the range, products of a newer catalog, dropped ties in a peer's top rows
and an uncleared page. It caught all 13. The evaluator was written together with the engine, so it cannot catch a misreading of the query rules.
