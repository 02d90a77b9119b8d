# Figures before group sums

These were the published figures until [group sums](group-sums.md). [Performance](../../docs/internals/performance.md) has the current ones.
Times are in ms unless marked. Each run is listed, and is of commit `0b9e55e` or one shortly before it unless its section names another.

## The main figure

`storesum bench storm-hour --preset large --days 100 --fault kill --check-every 100 --rate RATE` at commit `b1bd3871`, alternating with c5e1586 on an idle machine of 32 cores.
No page was refused, and no checked answer was wrong. The later commit folds its history by newer rules (1.2% fewer cells at 2,400 stores), and its simulated stores run at a lower priority.

| Build | `RATE` | Pages a second | Page p99 (target 100) | Release to visible, p99 (2,000) | Drain (10,000) |
|---|---|---|---|---|---|
| c5e1586 | 514 | 76 | 209, 177, 153 | 1,650, 1,198, 1,134 | 2,106, 2,784, 2,964 |
| `b1bd3871` | 514 | 76 | 57, 50, 47 | 1,155, 1,195, 1,127 | 4,093, 4,155, 4,164 |
| | 1,030 | 160 | 64, 60, 99 | 1,680, 1,509, 1,764 | 4,254, 4,333, 4,327 |
| | 1,540 | 236 | 67, 69, 65 | 1,587, 1,604, 1,725 | 2,341, 2,504, 2,556 |

The limit is the pages' CPU time. At `--rate 2100`, or 322 pages a second, commit `4382b444` had a p99 of 179, 496 and 365, and its second run refused 20 queries.

## Cost of the latest fixes

The following sections were measured before these fixes, and before those of the [fourth release](fourth-release-figures.md). This one is of commit `2b913722`, alternating with c5e1586 on a machine of 32 cores:
`storesum bench storm-hour --days 30 --fault kill --window 10s --check-every 10`, and `storesum bench gateway`. The new folding rule gives the history 1.2% fewer cells.

| Measure | c5e1586 | With the fixes |
|---|---|---|
| Page median | 7.4, 6.9, 6.4 | 7.0, 7.4, 9.4 |
| Page p99 | 20.4, 17.6, 17.4 | 16.9, 17.7, 20.0 |
| Drain | 1,093, 902, 842 | 1,112, 953, 1,202 |
| A till's transaction, p99 | 1.35, 1.36, 1.49 | 1.34, 1.45, 1.74 |
| Bulk ingest, transactions a second | 165,400, 151,000, 155,100 | 155,600, 152,300, 128,500 |
| A gateway's resident memory, MB | 43, 44, 43 | 50, 46, 50 |

The host was busy during the third run with the fixes, whose cores waited 101 s against at most 17 s in the others. Both commits miss the target for bulk ingest.

Renaming one of 24,000 stores sends the stores 16 MB and refuses no query. It takes 3.6 to 6.2 s in [six runs](catalog-distribution.md), which misses the target of 3 s:
`storesum bench storm-hour --preset large --days 60 --scenario rename --rate 50 --window 40s`.

## Pages on virtual machines

There are 2,400 stores, 400 days, and 3 aggregators of 4 cores and 16 GiB, with separate machines for the stores and the queries. The network is a tunnel with a round trip of 2.5 to 4 ms, which uses CPU.
Each run is [`storesum bench storm-hour drive`](../../bench/README.md#on-several-machines) on a fresh copy of the history, with `--rate 214` (32 to 36 pages a second).
c96d0c9 ran in the same hours on a cluster of the same size, not alternately, with `--rate 200` for the same rate of its smaller pages.

The oracle checked every 25th answer, and all of about 1,200 in one run of each mix. None was wrong, and that release refused none.

| Measure | Fault | Target | Run 1 | Run 2 | Run 3 | Run 4 | c96d0c9, median |
|---|---|---|---|---|---|---|---|
| Page p99 | Kill | 25 | 58 | 48 | 72 | 65 | 129 |
| | Pause | 25 | 61 | 67 | 67 | 73 | 173 |
| | No storm | 15 | 29 | 28 | 31 | | |
| Page p99 during the drain | Kill | 50 | 146 | 73 | 127 | 81 | 353 |
| | Pause | 50 | 155 | 91 | 92 | 216 | 361 |
| Page median | Kill | | 14 | 13 | 14 | 18 | 16 |
| Page p99 with `--mix explore` | Kill | 100 | 194 | 114 | 249 | 142 | 75% failed |
| | Pause | 100 | 153 | 128 | 108 | | 80% failed |
| | No storm | | 60 | 67 | | | |
| Release to visible, p99 | Kill | 1,000 | 1,096 | 872 | 1,106 | 1,057 | 793 |
| | Pause | 1,000 | 1,029 | 1,078 | 1,145 | 1,346 | 1,050 |
| Drain | Kill | 3,000 | 1,335 | 1,127 | 1,356 | 1,270 | 1,389 |
| | Pause | 3,000 | 1,280 | 1,353 | 1,383 | 1,589 | 2,456 |
| Anonymous memory, GB | Kill | 1.5 | 1.4 | 1.0 | 1.4 | 1.2 | 5.1 |
| Disk, GB | | 26.3 | 29.8 | | | | 21.9 |

With `--scenario steady` and a higher `--rate`, one run each. The target is 1,500 pages a second at a p99 of 50.

| Pages answered a second | 273 | 471 | 681 | 923 | 1,021 |
|---|---|---|---|---|---|
| p99 | 47 | 58 | 79 | Some refused | Many refused |

In one run with a client on each node that asked for 28 days ten times a second, all three nodes were killed and restarted, with no storm before and a warm page cache. Each refused one request, and its next took 3.4 to 3.7 s; after that the median was 12 to 21.
Adding a category then refused none, and the slowest took 75. The first start [builds all sums](../../docs/internals/sums.md#builds).

### Where a page's time goes

The means over the four runs with a kill:

| | Network and client | Queue | Barrier | Scan after the barrier | Encoding |
|---|---|---|---|---|---|
| All pages | 6.7 | 0 | 4.8 | 5.3 | 0.6 |
| Slowest 1% | 12 | 1 | 28 | 36 | 2 |

Six in seven of the slowest pages arrive during the drain, when the two surviving nodes' cores are nearly saturated by ingest and the tunnel. Most of them, and most of the others, span 67 days to a year.
Under `--mix explore` the slowest are long ranges over hundreds of single stores, and hourly views of single stores whose cells come from the disk.

## Pages on one machine

This section and the next two are of commit `733417d` on an idle machine of 32 cores, unless marked.

`storesum bench storm-hour --days 100 --fault kill --check-every 25 --rate 214` alternated with c96d0c9 at `--rate 200`. Both answered 34 pages a second. None was refused, and no checked answer was wrong.
Pages are faster than in c96d0c9, but new data becomes visible later.

| Measure | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Page p99 | `733417d` | 22.3 | 22.5 | 20.3 |
| | c96d0c9 | 65.5 | 55.5 | 77.9 |
| Page median | `733417d` | 7.6 | 7.4 | 7.7 |
| | c96d0c9 | 9.5 | 9.0 | 8.5 |
| Page p99 during the drain | `733417d` | 28 | 27 | 24 |
| | c96d0c9 | 128 | 103 | 166 |
| Release to visible, p99 | `733417d` | 626 | 676 | 629 |
| | c96d0c9 | 548 | 497 | 536 |
| Drain | `733417d` | 735 | 772 | 722 |
| | c96d0c9 | 703 | 593 | 713 |
| Storm CPU with queries, s | `733417d` | 2.31 | 2.38 | 2.23 |
| | c96d0c9 | 3.25 | 2.86 | 3.30 |
| Go runtime memory, GB | `733417d` | 0.92 | 0.94 | 1.14 |
| | c96d0c9 | 2.82 | 2.94 | 2.67 |
| Anonymous memory, GB | `733417d` | 0.91 | 0.93 | 1.13 |

For presets beside custom views, `drive --days 100 --scenario steady --rate 214 --window 15s` ran beside a second, open-loop `drive` with `--mix explore`, one run each. None was refused.
The target, an unchanged p99, is missed at the higher rate.

| `--rate` of custom views | Custom pages a second | Preset median | Preset p99 | Custom p99 |
|---|---|---|---|---|
| No second driver | 0 | 5.9 | 17.5 | |
| 85 | 13 | 6.2 | 18.3 | 19.6 |
| 2,100 | 324 | 6.7 | 22.6 | 43.6 |

## CPU time of a read

`go test ./internal/aggregator/query -run '^$' -bench NAME -cpu 1 -count 3 -benchtime 1000x -stores 2400 -days 400`, pinned to one core, with the history in tmpfs, and without a barrier, a network or encoding.
Both targets for preset pages are missed. The runs share one process. Rows marked † are of commit `0b9e55e` on a shared machine, where one build varied by a factor of 2.

| Measure | `NAME` | Target | Run 1 | Run 2 | Run 3 | `1dd23ee`, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|---|---|
| Preset page, mean | `Page/pages` | 2.5 | 6.3 | 6.0 | 6.3 | 6.9 | 6.9 | 7.1 |
| Preset page, p99 | | 8 | 31 | 28 | 28 | 35 | 35 | 35 |
| A week about 100 days ago with any filter, median † | `Page/explore -page-text 'of 7 days to 2054-09'` | 10 | 4.5 | 4.2 | 4.2 | | | |
| 182 days with any filter, median † | `Page/explore -page-text 'of 182 days'` | 50 | 35 | 32 | 34 | | | |
| 28 days by category, 100 stores | `Query/few_stores` | 10 | 1.0 | 1.0 | 1.1 | 0.8 | 0.8 | 0.8 |
| The same, 1,200 stores | `Query/half_of_stores` | 30 | 8.5 | 8.5 | 8.3 | 5.9 | 6.1 | 6.0 |
| The same, one format | `Query/one_format` | 5 | 0.33 | 0.32 | 0.31 | 0.47 | 0.40 | 0.40 |

## Single queries

`storesum bench storm-hour --mix queries --tidy --check-every 25 --days 30 --fault kill` alternated with 7c8327c, which takes only the last two flags.
The median p99 of Q1 to Q5 meets the target of being no slower than 7c8327c, but the ranges overlap. The long Q6 is slower.

| Measure | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Q1 to Q5, p99 | `733417d` | 6.3 | 12.3 | 7.1 |
| | 7c8327c | 8.7 | 8.6 | 12.3 |
| Q6, median | `733417d` | 351 | 477 | 388 |
| | 7c8327c | 226 | 232 | 265 |
| Drain | `733417d` | 740 | 1,028 | 748 |
| | 7c8327c | 909 | 942 | 1,072 |

At commit `0b9e55e`, a browser leaves a paused aggregator after a median of 59 ms ([method](page-failover.md)).

## 24,000 stores

These are `--preset large` on the same kind of machines, with four more for the stores, at commit `2628e37` or one shortly before it. There are 100 days, or 60 on 3 aggregators, whose disks hold no more.
The oracle checked 11 to 38 answers of each storm, and none was wrong. The [journal](large-chain-on-vms.md) has every run and profile.

The target for the storm is no refusal, a page p99 of 100 and a drain of 10 s, at 2,000 queries a second on 6 aggregators. On 3 it is no refusal and a drain of 20 s, at 500. Only the drain on 6 is met with a kill.

| Aggregators | Queries a second | Fault | Pages refused, % | Page p99 | Refusal p99 | Drain, s |
|---|---|---|---|---|---|---|
| 3 | 500 | None | 0 | 745 | | 7.7 |
| 3 | 500 | Kill | 27 | | 1,225 | 22.4 |
| 6 | 500 | Kill | 0 | 742 | | 5.9 |
| 6 | 1,000 | Kill | 9 | | 155 | 6.6 |
| 6 | 1,000 | Kill | 16 | | 1,349 | 8.0 |
| 6 | 2,000 | Kill | 33 | | 263 | 7.7 |
| 6 | 2,000 | Kill | 33 | | 243 | 6.5 |
| 12 | 2,000 | Kill | 0.2 | 656 | 148 | 2.4 |

Without a storm, five machines offer more than the cluster can answer, and their `page_rate` is added up. Twelve aggregators answer 1.67 times as many pages as six, where the target is 1.8.

| Aggregators | Pages offered a second | Answered | Refusal p99 |
|---|---|---|---|
| 3 | 622 | 279 | 30 |
| 3 | 622 | 311 | 27 |
| 6 | 1,085 | 455 | 29 |
| 6 | 1,085 | 437 | 36 |
| 6 | 2,226 | 390 | 25 |
| 6 | 3,114 | 452 | 58 |
| 12 | 2,175 | 759 | 45 |
| 12 | 2,175 | 730 | 50 |

In one run, a seventh aggregator was added and another removed, at 155 pages a second with 30 days and no stores. Of 43,332 pages, 37 were refused, all within 2 s of one step. None of 220 checked answers was wrong.

## Side by side with ClickHouse

[`bench/clickhouse/run.sh DIRECTORY -days 10`](../../bench/README.md#side-by-side-with-clickhouse) at commit `733417d`, on an idle machine of 32 cores: 296M dense cells, a third of the default, and 4 cores for each copy.
A is exactly-once. B has rollups and is not. No answer differed between the systems.

All three targets are missed. The ratio is ClickHouse's median run over storesum's.

| Measure | System | Run 1 | Run 2 | Run 3 | Ratio | Target ratio |
|---|---|---|---|---|---|---|
| Page median | storesum | 3.4 | 4.0 | 4.7 | | |
| | B | 24.0 | 24.0 | 25.4 | 6.0 | 10 |
| Page p99 | storesum | 7.2 | 8.0 | 9.3 | | |
| | B | 56.4 | 61.6 | 71.1 | 7.7 | 10 |
| Q6 | storesum | 187 | 212 | 223 | | |
| | A | 3,424 | 3,339 | 3,896 | 16 | |
| | B | 165 | 166 | 187 | 0.78 | |
| Drain | storesum | 513 | 632 | 613 | | |
| | A | 485 | 592 | 583 | 0.95 | 2 |
| | B | 2,377 | 2,468 | 2,907 | 4.0 | |
| Live ack p99 | storesum | 17 | 17 | 30 | | |
| | A | 47 | 34 | 30 | 1.9 | |
| | B | 229 | 242 | 323 | 14 | |
| Burst, release to visible, p99 | storesum | 253 | 303 | 286 | | |
| | A | 589 | 577 | 600 | 2.1 | |
| | B | 2,157 | 2,249 | 2,135 | 7.5 | |
| Storm CPU per replica, s | storesum | 1.19 | 1.51 | 1.47 | | |
| | A | 1.50 | 1.83 | 1.87 | 1.2 | |
| | B | 8.72 | 9.39 | 10.9 | 6.4 | |

Storm CPU also misses its target of 0.9 s. Q1 to Q5 are 2.8 to 6.7 times as fast as on B.

## Gateway

`storesum bench gateway` at commit `733417d`, on an idle machine of 32 cores, alternating with c96d0c9. Both targets were met there (see [the later cost](#cost-of-the-latest-fixes)), although resident memory exceeds 64 MB during bulk ingest, as it did in c96d0c9.

| Measure | Target | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| Bulk ingest, transactions a second (`ingest_per_second`) | 191,000 | `733417d` | 191,900 | 214,800 | 230,200 |
| | | c96d0c9 | 193,900 | 201,500 | 234,600 |
| Resident memory, MB (`resident_mb`) | 64 | `733417d` | 41 | 42 | 42 |
| | | c96d0c9 | 37 | 37 | 40 |
| Its peak during bulk ingest, MB (`burst_peak_resident_mb`) | | `733417d` | 113 | 105 | 112 |
| | | c96d0c9 | 97 | 94 | 106 |
