# The storm with readers: where the time goes

## Method

`storesum bench storm-hour --preset large --days 100 --fault kill --rate RATE` on idle virtual machines of 32 cores (AMD EPYC), a new one for each series. Every answer's versions and totals were checked, and none was wrong.
The limits are those of [0.6.0's table](corrected-benchmark.md#the-table). Times are in ms unless marked. [Performance](../../docs/internals/performance.md) has the final runs.

## The steps

Each figure is one run. Several changes landed between two rows, so **no row is the gain of one change.** Their own entries have what was measured apart.

| Commit | New in it | Pages a second | Page p99 | Refused | Visible p99, s | Drain, s | CPU time a page |
|---|---|---|---|---|---|---|---|
| f861c9f7 | [Before](storm-tail.md) | 967 | 75 to 88 | 0 | 2.2 | 3.2 to 3.8 | 12.5 |
| f83148ea | [Cuts](cuts.md), [readers](readers.md), [cohorts](reader-cohorts.md), the [image](store-image.md), [version bases](version-bases.md) | 2,020 offered | Refused | 1,971 | 9.2 | 10.9 | 7.6 |
| | | 4,000 offered, 3,189 answered | Refused | 16,134 | 8.3 | 11.1 | 5.8 |
| 3e46a7bb | Rankings' totals from the cohorts; no gzip on a busy node | 1,314 | 59 | 0 | 2.7 | 3.4 | 7.4 |
| | | 2,020 | 126 | 0 | 5.8 | 9.3 | 6.7 |
| 065e8aaa | Frames stay encoded, and omit tomorrow's offsets | 2,020 | 98 | 0 | 4.7 | 6.0 | 6.3 |
| df9f6e16 | The sealers of a group's shards are spread | 2,020 | 59 | 0 | 3.8 | 5.1 | 6.4 |
| | | 2,153 | 85, 100.4, 82 | 0 | 3.9, 4.0, 3.9 | 6.7, 6.4, 5.3 | 6.4, 6.4, 6.2 |
| eb27f80a | [Backlogs wait for their cuts](cut-back-pressure.md) | 2,020 | 86, 68, 62 | 0 | 3.9, 4.0, 3.8 | 5.6, 4.8, 5.1 | 6.1, 5.8, 6.1 |

## The table

The three runs of df9f6e16 at 2,153 pages a second.

| | Measured | Limit |
|---|---|---|
| Drain, s | 6.7, 6.4, 5.3 | 0.2 |
| Live stores acked, s: half | 1.9, 1.8, 1.9 | |
| 90%; the last | 3.4, 3.3, 3.4; 4.0, 4.0, 3.9 | |
| Returning stores acked, s: half | 4.3, 4.4, 4.0 | |
| 90%; the last | 6.0, 6.0, 5.1; 6.7, 6.4, 5.3 | |
| Long tail, s | 0.7, 0.5, 0.2 | |
| Page: median; p99 | 10.2, 10.8, 10.5; 85, 100.4, 82 | 1.7 |
| Its median before the storm; in the storm's first 4 s | 7; 21 to 33 | |
| Mean page: queue; wait for the cuts; scan | 2.2 to 3.0; 5.9 to 6.3; 5.1 to 5.3 | |
| Slowest 1%: the same | 35 to 61; 29 to 55; 20 to 26 | |
| A node's busy cores of 4: before the storm; over the window | 2.1 to 2.5; 2.9 to 3.2 | |

These runs did not divide the time up to the 90% into kernel, disk and idle. In a profile of the storm's first 5 s at 3e46a7bb, two nodes computed on 87% and 90% of their cores.
So the nodes compute, and the tail is short. The last stores are returning ones, whose class has the lowest share. The slowest pages are in the storm's first 4 s.

| Share of a node's CPU, 065e8aaa, 15 s from the storm's start | |
|---|---|
| Owners' scans: rankings of stores by a product, and their heat maps | 23% |
| New bases after the storm, at a low priority | 13% |
| Encoding and sending replies | 9% |
| The store image | 8% |
| Rows and bounds | 7% |
| The cohorts | 5% |
| The rest: ingest, frames, planning, coverage, HTTP and the runtime | 35% |

In the first 5 s, ingest and frames took about 30%.

## What failed

| Trial, at 2,020 pages a second, one run each | Result |
|---|---|
| Profile-guided optimization, from the five nodes' profiles of the run before | 2.27 busy cores before the storm, against 2.25. Not kept. |
| A forced collection on four processors, at 70% of the headroom within a storm (456d6995, `LATE=1`) | p99 96 against 98. It took as long as the runtime's, 0.5 s. Not kept. |
| Minimum shares of 8% and 5% (`LOW=1`) | Void: the host withheld 1,634 core-seconds. |

I expected readers to bring a page near 3 ms. With 45% of the pages still asking owners, the step from 1,314 to 2,020 pages a second cost 5.5 ms for each added page, before the storm.

## What stands in the way

- **A page's 5.5 ms.** 5,000 pages through a kill need about 2.5. Even in one process, without owners and HTTP, a page takes 1.9, and its profile is flat.
- **A storm's frames.** Every node now applies every store's changes. In a storm without pages, cuts and frames were half of a node's work, TLS 8% and the joins 3%. That all counts against ingest's share, so releases are visible later than before.
- **Allocation.** The heap grows by 2.6 GB within the storm, so a collection of 0.4 to 0.6 s usually falls at its end. A page allocated 240 kB, of which we have removed some without measuring again.
