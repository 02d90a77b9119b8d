# Group sums on virtual machines

## Questions

One machine of 32 cores leaves three questions open.

1. **Does the page rate at 24,000 stores survive separate machines?** There, replicas share one page cache and one copy of the history, and the barrier has no network. Six aggregators of 4 cores, with five load machines, answer it.
2. **Do 12 aggregators serve 1.8 times what 6 do?** They need 48 cores beside the load. Group sums cost one scan for each replica group, so the ratio may have fallen from 1.67.
3. **What is the page p99 at 2,400 stores with a real network,** through a kill and a pause? Three aggregators answer it.

The three chains load their histories at the same time, and share the load machines in turn.

## Set-up

The steps are those of [the benchmark on several machines](../../bench/README.md#on-several-machines), with a fresh copy of the history for each storm. Aggregators have 4 cores without AVX-512, and 16 GiB.
The network is a tunnel with a round trip of at least 2 ms, which uses the nodes' cores. Hosts have other tenants, and their processors differ by up to a factor of 2. In all, the machines took 88 core-hours.
No earlier release ran beside these builds; the earlier figures are from [another day](large-chain-on-vms.md). Times are in ms, and rates in pages a second. No run had a wrong answer among those checked, one in 100 or 500.

**What failed in the harness.** 400 days of 2,400 stores no longer fit a disk of 24 GB: the cells take 19 GB. Those runs have 270 days, so their comparisons with last year read nothing.
Three storms did not start, because the stores or the sums were not ready at the fixed time. After a restart with 270 days, the sums of a group take about 60 s.
In one of the three, the query machine ran on after a store machine had left, and counted the partial answers for its stores as wrong.

## 24,000 stores through a storm and a kill

| Build | Rate | Refused | Page p50 | Page p99 | Visible p99 | Drain |
|---|---|---|---|---|---|---|
| 2628e37, before group sums | 78 | 0 | | 742 | | 5,900 |
| | 306 | 33% | | | | 6,500 to 7,700 |
| 068eaa0d without its last change | 306 | 0 | 29 | 283 | 2,537 | 9,261 |
| 068eaa0d with another load header, since dropped; profiled | 154 | 0 | 20 | 173 | 1,801 | 4,969 |
| | 306 | 0 | 25 | 221 | 2,129 | 5,382 |
| 0a6ba157 | 306 | 0 | 21 | 138 | 1,740 | 5,445 |
| | 306 | 0 | 25 | 194 | 2,226 | 8,850 |
| | 306 | 0 | 34 | 195 | 1,918 | 7,935 |
| | 78 | 0 | 45 | 462 | 3,176 | 9,150 |

The rate of 300 is served whole, but no rate meets a p99 of 100. About half of the slowest pages are in the storm's first second. They spend 70 to 95 ms at the barrier and 70 to 110 ms in scans.
The last run is slower at a quarter of the rate, in its median too. We suspect the hosts, and did not repeat it.

## 12 aggregators against 6

Five machines offered 2,300 pages a second, without stores, to the profiled build.

| Aggregators | Answered | CPU for an answered page |
|---|---|---|
| 6 | 1,460; 1,311; 1,377 | 11 to 13 |
| 12 | 1,379 (profiled); 1,415; 1,486; and 1,501 of 4,650 offered | About 21 |
| Before group sums: 6; 12 | 390 to 455; 730 to 759 | |

**The ratio fell from 1.67 to 1.05.** We had expected a small fall. Group sums make a scan's cost nearly independent of the group's stores, and a chain-wide page asks every group. Twice the groups bring twice the cores and twice the work.
In the profile of twelve nodes, scans are 36% of the CPU. The rest is calls, decoding and merging for each group, and replies.
So more groups add disk and ingest, and no pages. More replicas of each group should add pages, but that was not run. A ratio of 1.8 needs sums across groups, which would need a barrier across them.

## 2,400 stores

`--rate 214` (33 pages a second), at 0e098634, and at 0a6ba157 for the last pause and the last custom run. None was refused.

| Fault and mix | Page p99 | Before group sums, 400 days |
|---|---|---|
| Kill | 27, 64, 46 | 48 to 72 |
| Pause | 52, 64 | 61 to 73 |
| Kill, `--mix explore` | 96, 149, 108 | 114 to 249 |

Medians are 9 to 11 ms, from 13 to 18. With about 670 pages in a window, the p99 is the seventh slowest page; where we looked, nearly all of those were in the storm's first 1.5 s.
