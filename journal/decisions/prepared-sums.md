# Prepared sums that last through a storm

## Problem

A preset page at 24,000 stores took 22.6 ms of CPU. Its scan took about 400 µs for each of 48 shards when nothing changed, and 800 µs in a drain with 20 late returns a release.
The figures below come from `BenchmarkPage` on one core, on a quarter of that chain with its shard size:

```sh
go test ./internal/aggregator/query -run '^$' -bench Page -cpu 1 -benchtime 502x \
  -stores 6000 -stores-per-shard 500 -days 100 -baskets-per-store 1667 -returns 2
```

Unless marked idle, they come from a shared machine, where two runs differ by up to 25%. The idle one was no faster: a scan waits for cache misses.

The running totals covered only whole shards, ended at the first changed day, and had no hours. So every page cut today's earlier day store by store, searched all corrections
for the 1% in left-out cells, counted pairs day by day, and copied its comparisons.

## Sums for the whole replica group: not built

[They were built later](group-sums.md), and replaced the cohorts, series and recent days of this entry.

The plan was one set of finished sides for all shards of a node. We measured its parts on single shards first:

| Measured | |
|---|---|
| Closed days, which are easy to sum over shards | About a fifth of the reads of whole shards and classes, once they came from running totals. The rest is today and the corrections. |
| Moving one shard's sums of today forward, for every column | 50 µs for each release, and only for the sources that pages read |
| The write path without any of it | 70 to 85 µs for each release |

A node's 12,000 stores release within 2 s, and it answers 500 half-pages a second: about nine releases for each page. Keeping today's sides current for seven offsets, by region, class and hour,
would therefore cost a page more (*estimated:* over 1.2 ms) than most of what it saves, and would add that to the read barrier. Only arrays that are updated in place, with an undo log for older snapshots,
could do better: *estimated* 0.4 ms for 24 shards, against 1.8 ms now. That is the next step if pages must get cheaper still. Rankings and single stores, half of the scan, gain nothing from it.

## What we built

Sums stay by shard, so a snapshot is still the unit of the barrier, of pinning and of hedges.

| Change | Gain |
|---|---|
| A comparison refers to its prepared days, once for each snapshot; a step by store visits only its members | Page 7.3 to 6.8 ms, drain 8.3 to 7.2, custom views 7.6 to 6.5 |
| Totals for classes, store groups and pair counts, ending yesterday; sums of recent days that name their cells; left-out corrections listed by the write path | Page 6.8 to 4.3 ms. The drain's median did not move until the next row. |
| Live rows repeat their leading columns undecoded, and a loop touches 64 rows before adding them | Reading all stores' live rows: 1.85 to 0.91 s in 2,501 pages. Without that loop, 1.83 in a noisy run: the rows' cache misses did not overlap. |
| All of the above but the first, idle | Page 6.9 to 4.7 ms, drain 8.8 to 5.8, custom views 8.4 to 6.8 |
| [Ranking by key](ranking-by-key.md) | Page 4.8 to 3.8 ms, drain 6.0 to 5.4 |
| A preparation reads from the last one, and keeps unchanged sources | After a storm, 0.12 s a shard instead of 0.25 |

Sharing column plans between queries, reading several days by hour at once, skipping the checksums of pages that were never in a file, and verifying a block's page once for all products were not measured alone.

The sums of a recent day list the store-hours that they cover, so they cannot be outdated: a read of any snapshot adds the difference. The first read after a release stores the result.
That is the upkeep that the write path would do, but it is batched, skips the offsets that nobody reads, and is not in the barrier.

It costs memory and start-up time. The first preparation takes 1.1 s a shard instead of 0.25, and the heap has 440 MB instead of 265 for 12 shards.
So a catalog edit that changes no store, cohort or product now keeps the preparation.

At 2,400 stores with 375 days and 1,000 baskets, which we had not tuned to, everything together gains less: page 4.9 to 4.0 ms, custom views 7.9 to 6.9, drain 8.2 to 5.3, and its p99 39 to 16.
The heap grows from 277 to 533 MB, and the first preparation from 3 to 17 s of CPU. The one after a storm still takes 3 s there.

## What failed

| Attempt | Result |
|---|---|
| Huge pages for the Go heap, by `MADV_COLLAPSE` every 2 s | Idle: drain 5.2 to 4.6 ms, but 4.3 to 5.1 ms while the heap was still being collapsed |
| The same by `MADV_HUGEPAGE` on a block that is freed at the start | Median 9% lower, mean equal, p99 35% higher. The scavenger keeps splitting the pages, we think. Worth another try on real nodes, whose heap is steadier. |
| Deleting the exception indexes, now that cohorts have totals | 300 lines and 110 MB less, but pages 3.5 and 4.0 to 4.1 and 4.4 ms, and custom views 4.8 and 6.9 to 6.3 and 7.1. They stay. |

## Distance to the roofline

The values that a page needs take 0.02 ms to read. A scan now takes about 220 µs a shard. A read of one source takes about 3 µs, in some 20 dependent cache misses through the preparation,
the period, the base's header and the live rows, and a comparison is nine such reads for each group of queries. No function has over a tenth of the time.

Building a base takes 0.13 ms for each store-day: 41% sums cells, 34% encodes tables twice, and 10% writes the file. Neither that nor the size of the files has changed.
