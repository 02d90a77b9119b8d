# Stored sums in place of rollups

## Problem

The [rollups](rollups.md) of c96d0c9 were a cache on the heap, with one entry for each preset, offset and group. A read brought them up to date from change logs, so
pages paid for the storm, and anything off the presets was built from cells first. On three VMs the page p99 was 78 to 233 ms with a kill. Under `--mix explore`
the nodes collapsed: three pages in four failed. They held 5 to 6 GB, and a catalog edit discarded everything.

Local times below are CPU time on a shared machine at a load average of 5 to 140. One binary moves by a factor of 2 there, so only profiles and large ratios are evidence.

## The layout, measured alone

Sizes for 2,400 stores and 400 days, in GB. Everything was prototyped on the benchmark's cells before any integration.

| Sums for each store-day | Storage's block encoding | Pages of 64 lanes | Pages of 16 lanes |
|---|---|---|---|
| By row: one store's products | 2.35 | 3.02 | 2.75 |
| By column: one product's stores | 2.44 | 2.96 | 2.89 |
| By store, product and hour | 16 to 29 | | |

- We took 64 lanes at one bit width for each measure. It is a quarter larger than the block encoding, which takes 1.8 µs to decode a row, but one lane or one measure is read without the rest.
- Both layouts are stored. With rows alone, one category over all stores touches 64 times the data that it needs; with columns alone, so does one store over all categories.
- Hours for every store and product would double the disk. Only *detail days* have them.
- Prefix sums lost again: each release has late returns for 30 days, and each would change every later prefix.
- Sums are by shard, not by a node's group of shards, so that a shard's move or repair touches no other. That makes 12 reads where one would do.

The integrated files take 10.7 GB: days by row 3.7, by column 3.3, periods 0.6, detail days 1.0, hours 2.0. Segments lost their rollups (21.9 to 19.1 GB), so the
disk grew by 35%. The target was 20%.

## Updates

A base is immutable, and `Publish` adds to an overlay. Late returns are most of a release's rows and are spread over 30 days, so they are only appended to a list.
That makes them free to write and linear to read: four hours of them were a quarter of a page's CPU, so a base is rebuilt after two or three.
The design had bases written at checkpoints. Folding by weight needs no coupling to storage, because a digest of the cells says whether a file is current.
The cost is that a restart rebuilds the periods of the correction window.

A storm's updates cost 0.1 to 0.3 s locally and 0.44 s on a VM. The roofline was 0.1 s.

## Comparisons

Nothing is kept for an offset. A side is everything, minus what is missing, minus what is unpaired.

| Version | Preset page, ms: mean; p99 | What the profile showed |
|---|---|---|
| Subtract each left-out store-day by row | 16 to 19; 146 to 165 | 33,000 pages for a dashboard page, at 300 to 600 ns each: cache and TLB misses, not decoding |
| Series and hours pages, and an exception index | 6.4; 40 | Flat |
| The final dashboard's larger batch, beside an hour's overlay | 6.4 to 11.5; 34 to 64 | Flat. The slowest pages are those of a year. |

**Wrong guesses.**

- We expected the decoding kernel to matter most. The AVX2 kernel is 1 to 6% of a page; fetching, locating and verifying pages is about a quarter.
- Leaving out every day with a late posting would have made 12 times as many exceptions, since a large store has one nearly daily. A day now stays in if its postings are at most 2% of its baskets.
- The bounds of an unfinished day read each live store's cells without an hour from its blocks: 2 s of 7 in the drain. Those cells are now the first lane of the hours pages.
- A test against a reference found that a category's "own day" can move between hours without a change in the old hour.
- Page checksums were first seeded with the cells' digest. The fault checker overwrote a file between its write and its mapping with another build of the same cells, and got silent wrong answers. The seed is now random, and is compared after mapping.

## On VMs

Page p99 in ms with a kill, for each build in turn. Runs of one build differ by up to 2 times.

| Build | `pages` | `explore` | The slowest pages |
|---|---|---|---|
| Sums, the early scan and 640 MB of heap headroom | 156, 76 | 430, 390 | Last year's blocks and the oldest sums came from the disk: 6,000 to 10,000 major faults |
| Last year's two weeks stay cached, and 70% of memory for sums | 68, 132 | 263, 200 | In the drain; 100 to 200 major faults |
| Packed replies, huge pages, prefetch of a column | 56 | 105 | In the drain |
| That, with long scans from 60 ms and at `SCHED_IDLE` | 47, 67 | 133, 310 | No clear gain; not kept |
| That, with two bulk slots and no parallel scan near a publication | 74, 80 | 128, 168 | Not kept |
| Without those, on two clusters | 88, 52, 66, 62, 117, 74, 74, 75 | 194, 114, 249, 142 | Three more runs of `explore` did not start in time |
| Collecting garbage halfway while no store releases | 58, 48, 72, 65 | | Alternating with the last four above; also 61, 67, 67, 73 against 68, 79 with a pause |

A storm allocates about 200 MB of the 640 of headroom, so whether it met a collection depended on the heap's phase. The early collection won each of six alternating pairs.

`MADV_HUGEPAGE` raised the mapped bytes in huge pages from 15% to 70% after a cold start.

**The early scan.** A scan starts beside the read barrier, and counts if the barrier then allows the same snapshots. In a storm it would always be repeated, so it runs only after 30 ms without a publication.
It first missed that a barrier can also bring a conflict without new cells; the independent check found that.

**First builds** took 83 to 116 s in most runs, and 208 to 259 s in three. We believe, without having confirmed it, that those nodes began before they knew the benchmark's
chain time, which is decades ahead of the clock, and built the bases near detail days twice.

## What is left

In the storm's first second a survivor's four cores are 78 to 98% busy, a quarter of that in the kernel and the tunnel. A page's barrier and scan both take three to five times as long there.
Without a storm the p99 is 28 to 31 ms, of which 9 are two round trips, so 25 ms needs cheaper year-long pages as well as cheaper ingest. Not tried:

- A second level of sums over several periods. A year makes about 8,000 reads of a period for five queries.
- Keeping the presets' comparisons on the snapshot, which would save 18% of a long page, but nothing in the drain.
- A separate ingest process, with a cgroup weight.
- One prefetch of all cells that an hourly query of single stores will read. From a cold disk those take 150 to 400 ms, a day and shard at a time.
