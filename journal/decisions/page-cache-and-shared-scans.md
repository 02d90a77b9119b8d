# Major faults, shared scans and a quarter of the cores

## Problem

With [stored sums](stored-sums.md) the page p99 on VMs was 48 to 73 ms, for a target of 25. We believed that the scan's CPU time was the main cause, and planned a cheaper one.
That was a wrong guess. The largest cause was the page cache, and the second was ingest's share of the cores.

## Method

Two clusters of three 4-core VMs with 16 GiB, 2,400 stores, 400 days, 214 queries a second and a kill. Cluster A was on slower or busier hosts throughout: the same storm took it
3.0 to 5.9 s of CPU time, and cluster B 2.1 to 3.8 s with one exception. An experimental build logged the phases and page faults of each slow page, and listed every page's latency.
**One build's runs differ by a factor of 1.5 on one cluster, so a difference of less than a quarter between single runs means little.**

## Each step

Page p99 in ms. Each row includes those above it, apart from what was not kept.

| Step | A | B | Kept |
|---|---|---|---|
| Start, 1dd23ee | 104 | 47 | |
| One scan for queries with the same rows | 100, 132 | 55, 51 | Yes |
| Long scans at `SCHED_IDLE` | 70 | 74 | No |
| One ingest permit, not two | 59 | 41 | Yes |
| That, with `SCHED_IDLE`; also with one bulk permit and one goroutine for sums | 60, 46; 60 | 47, 38; 56 | No |
| A page pipeline, an index for each comparison, [cheaper ingest](storm-cost.md), and [complete categories](complete-categories.md), which made the sums 12.0 GB | | 159, 144 | Yes |
| Three sections, ranked and read again; the early scan in a storm | 79, 79, 76, 89 | 67, 49, 38 | Yes |
| Single stores by column where their rows are not cached | 75 | 41 | Yes |
| Huge pages for the heap | 181 | 99 | No |
| Sparse measures: 10.2 GB | 52, 60 | 65, 34 | Yes |
| That, with `SCHED_IDLE` | 63, 99, 45, 47 | 47, 30, 40, 47 | No |
| Touching the heap's headroom before each early collection | 58, 44, 82 | 29, 43, 39 | No |
| The early scan leaves out changing shards; more workers when a scan overruns its estimate | 46 | 31 | Yes |
| That, without an early scan in the storm | 46 | 42 | |
| A build copies in chunks | 73 | 31 | Yes |
| Ingest pauses during a publication | 71, 85 | 29, 34 | No |
| Two bulk permits, not three; the same with that pause | 68; 68 | 25; 27 | Yes |

Rows with several runs mix in variants: cache limits of 55 to 68%, no early scan, heap touching or `SCHED_IDLE`. None was better in both clusters.
B's disk was nearly full in the two runs with 12.0 GB.

## The page cache

Once the sums were 12.0 GB, nearly every slow page had tens to thousands of major faults. The cells of the correction window and of last year take 2.2 GB and the heap 1.3, so 16 GiB did not hold it all.
Earlier builds were at the same edge, less visibly. Three faults of ours made it worse:

- Each base was read once, newest first. The kernel evicts what was read first, so it evicted the newest days, and nothing read them again.
- A miss in a mapping with `MADV_HUGEPAGE` reads megabytes, and took 2 to 3 ms. Thirty of them were enough for a slow page.
- The limit of 70% left no room for the cells.

Ranking the sections was not enough: presets for one or five stores read every day's rows. Only a smaller file ended the faults. Sizes for 32 days, in MB:

| Encoding | Main | Rows | Hours |
|---|---|---|---|
| One width for a page's measure | 683 | 315 | 172 |
| A width for each 8 lanes | 623 | 291 | 141 |
| A bitmap of the lanes that are not zero, where smaller | 546 | 266 | 128 |

We took the last, where it saves an eighth. A quarter of the rows is a category's excluded sales. Its complement would be sparse, but a category that is added later would then count as complete on old days.
With no faults, the scan's p99 outside the drain fell from mostly 30 to 79 ms to about 10 to 20, and `--mix explore` from 407 and 793 to 89 and 110.

These VMs also page out memory that has been idle for a minute. We did not measure how much that contributed, and do not lock pages: a service may not, by default.

## CPU time

| Change | Mean; p99 of a preset page, ms | Method |
|---|---|---|
| One scan for the totals, regions and products, and one vector for shards with the same records | 9.0; 47 to 6.0; 30, but 7.3; 39 to 6.2; 33 with stragglers | Different cores of a loaded machine |
| One pipeline of prefetches across periods | 8.7; 47 to 8.3; 42 | Both builds on one core |
| An exception index for each offset and side; flat loops for days and pair counts | 5.6; 30 to 5.5; 29 | Two cores of a VM: inside the noise |

We expected the last two to halve a long page. A year by category still reads 30,000 to 80,000 pages, and a scattered access costs up to 1 µs on these machines however it is prefetched.
The profile is flat: pages are a quarter, corrections a seventh, and cells, rows, accumulation and pairing 6 to 9% each. Only fewer places to read would help. Not built, with our estimates:

- Sums over 64 days: half the pages of a year, for 180 MB.
- Columns in order of department: a third of the pages of a department's categories. Each new category would shift the others.
- Cumulative hours on detail days: one row for a straggler in place of up to 16, for 2 GB.

## The early scan in a storm

Sums are linear, so a shard that changes during the barrier is subtracted and read again. The first version did that for every changing shard, and gained nothing:
those shards have the stragglers, and were read three times. Leaving them for after the barrier reads them once.

## Pauses

Some runs had barriers of 40 to 100 ms about 3 s after the drain, when bases are rebuilt. Two nodes reported collections that stopped the world for 22 and 43 ms during builds.
We infer that the cause was a copy of tens of megabytes, which cannot be preempted. We saw no such cluster of slow barriers on B afterward, in too few runs to be sure.
The client's [slow failover](client-hedging.md#an-estimate-that-could-not-fall) was found in the same logs.

## What is left

In the drain a survivor's cores are now 57% busy, and `perf` has pages, probes and long queries at 15%, joins 7%, sums 7%, the tunnel 6% and handshakes 2%.
A separate ingest process was not built. Go's run queues had a p90 under 1 ms in a trace, so it would remove little; the barrier waits for the tunnel and for publications.
