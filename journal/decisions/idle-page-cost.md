# The CPU time of a page on an idle cluster

## Problem

That time bounds every rate. The targets were 2 ms for a preset page at 2,400 stores, 5 ms at 24,000, and half of c5e1586 for a custom page and for a large extract.
All were missed. This entry says what was tried, and why the rest needs another design.

## Figures

These are single runs on four cores of a machine with a load average of 100 to 180, with both commits running at once. They are not the published figures.

```sh
go test ./internal/tools/bench/stormbench -run xxx -bench PageCost -benchtime 1000x -aggregators 1 -baskets 100 -stores 2400 -days 375   # or -stores 24000 -days 45
go test ./internal/aggregator/query -run xxx -bench 'BenchmarkQuery$/^store_(category|hour)' -cpu 1 -benchtime 10x -count 3 -stores 2400 -days 30 -baskets-per-store 1667
```

| CPU ms | c5e1586 | After the changes below | Target |
|---|---|---|---|
| Preset page at 2,400; 24,000 stores | 5.5; 24.0 | 3.6; 8.3 | 2; 5 |
| Custom page | 8.5; 23.3 | 7.7; 17.6 | Half |
| Q6, from `BenchmarkQueryCost` | 84; 634 | 24.5; 124 | |
| Extract of store by category, 648,000 rows, in elapsed time | 90, 91, 84 | 98, 83, 85 | Half |
| Extract of store by hour, 276,000 rows, in elapsed time | 87, 82, 68 | 84, 101, 99 | Half |

**Nearly all of the difference is from [group sums](group-sums.md) and [reads by store](reads-by-store.md).** Before the changes below, with a higher load, the pages took 6.0; 6.8 and 11.6; 15.7.
Pages sent one at a time find cold caches. In four closed loops a preset page took 2.9 to 4.0 ms at 2,400 stores. A manager's page at 24,000 took 1.4 to 1.7, and its unchanged poll 0.5.

The extract by hour may be slower than in c5e1586: the ranges overlap, but the medians are 99 and 82. Its profile is flat.

## Method for small changes

The virtual machine has no hardware counters. We ran several builds at once, sent each the same blocks of 25 pages in turn, and compared 100 answers between the builds.
Two copies of one build then differed by 1% in the median block, but a build's process could also be 5% off for a whole run. All changes together gave ratios of 0.92 (12,000 stores, one node),
1.04 (2,400 stores) and 1.00 (12,000 stores, six nodes). **So their total gain is not proven end to end.**

Each change's own figure is therefore the share of its functions in the CPU profile, on six nodes with 12,000 stores and 32 days. A profile has 2,200 samples, so a difference under 0.4 points is noise.

| Change | Share before | After | Verdict |
|---|---|---|---|
| Each time bucket points to its flag tests, and a test that finds nothing allocates nothing | 2.1% | 1.5% | Kept |
| Buckets are sorted from the order of their creation, not from a map's | 0.4% | 0.05% | Kept |
| Only the first query of a scope has its late postings and left-out stores, in the scan and on the wire (finding, merging, protobuf) | 6.7% | 5.4% | Kept |
| A table's varints are converted a word at a time, and its message has shared arrays of the right size | 3.1% | 2.2% | Kept. `BenchmarkVarints` gives 8.7 to 4.5 ns to write a value, and 12.1 to 5.7 to read one. |
| Coverage skips cohorts that cannot change it, and the gaps outside a selection's codes. The second part is for one store's page, and was not timed alone. | 4.1% | 2.6% | Kept |
| Column names and repeats by index, measured at 2,400 stores on one node | 2.9% | Under 1.8% | Kept |
| Recycling small buckets, measured there too | About 1.9% | 3.1% | Dropped: recycled buckets are probably cold |
| Allocating small buckets 64 at a time | 1.1% | 1.3% | Dropped |
| Caching each store's record within a step, and each task's cohorts | 3.2% | 3.3% | Dropped |
| Profile-guided compilation, from the profiles of all mixes | | 0.99 times the CPU for presets, 0.97 for custom pages | Dropped: within the noise, and the first build takes 175 s of CPU |

We expected the lookups in maps to be the cost of flags and buckets. They were about a fifth of it. We infer that the rest is cache misses on memory that a page touches once.

## What remains

| Page | Where its time goes |
|---|---|
| Preset, 2,400 stores, one node | Scans 38%, rows 18%, packing 6%, gzip 6%, planning and decoding the request 7%, coverage 4%. No function has 4%. The floor is 1.3 ms. |
| Preset, 12,000 stores, six nodes | 11 ms against 4.5 on one node. Scans are 30%. The scheduler, gRPC, TLS and sockets take about as much, for probes and two rounds of sub-queries. |
| Custom, 2,400 stores | Half is `Reader.AddDays`, and 30% is pages of single stores: 7% waits to prefetch them, 5% copies and verifies them, and 15% decodes them. |
| Unchanged poll | Decoding the request 21%, planning 20%, the audit record 9%, the tag 7%. Most of that is the lists of column names. |
| Extract | Adding to records 35%, reading 32%, rows 22%. Each is a pass over more memory than the cache holds. |

None of these was built:

- **Running totals for each store.** A list of stores reads each period's total and up to eight days at both ends of its range, again for each side. Totals would make that two rows,
  for the memory that [reads by store](reads-by-store.md) estimates. Tuning the decoder can gain at most 15%.
- **Fewer candidates in a ranking.** Rankings are 0.8 ms of a page at 12,000 stores, and we estimate that 0.3 of it reads stores that are not returned. A top 200 of one category read 952 stores on average,
  and an ascending one all 12,000. The likely cause is that stores without a cell tie at 0, and only their other sums say whether the row is 0, null or absent.
- **Rows straight from a shard's vector,** for extracts.

`query` and `sums` have 18,900 lines against a limit of 16,000. The repository's 200 longest repeated passages include none of their logic, and only `CheckInvariants` has no caller outside tests. Meeting the limit means removing a way to read, such as the exception indexes or the spans.
