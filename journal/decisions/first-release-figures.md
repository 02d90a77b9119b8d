# Figures of the first release

Every run behind the figures of commit 7c8327c. [Performance](../../docs/internals/performance.md) has the current ones.

The main target, a dashboard p99 of 25 ms through the storm and a fault, is met on one machine (9 to 15 ms) and missed on
virtual machines with a 2.5 ms network (27 to 63 ms). Several ingest targets are missed; [the last section](#missed-targets) gives the causes.
[bench/README.md](../../bench/README.md) defines each workload and figure.

Every run is listed. Times are in ms unless marked. No run gave a wrong answer. The figures are of commit `0bd1295` unless stated, on two machines
with 32 AMD EPYC cores, each a guest on a shared host: **M1** has AVX-512, and **M2** only AVX2.

## The storm hour on one machine

`storesum bench storm-hour [--fault kill|pause] [--slow-links] [--restart]` on M1: 2,400 stores, 400 folded days (9.08M cells a day), 200 queries/s, and
3 aggregators pinned to 4 cores each. The replicas share one disk and one page cache, and their memory is not capped. No query was refused.

| | Target | No fault | Kill | Pause | Slow links |
|---|---|---|---|---|---|
| Dashboard p99, 20 s window (10 s on slow links) | 25 | **8.6, 9.2, 10.0** | **10.7, 10.8, 14.5** | **9.5, 9.8, 10.3** | 8.7, 9.3, 10.3 |
| The same, during the drain only | | 15, 19, 19 | 23, 25, 22 | 16, 12, 11 | 9, 9, 10 |
| Long p99 | 1,000 | 193, 297, 295 | 296, 351, 378 | 194, 210, 210 | 196, 212, 202 |
| Visibility p99 | 250; 5,000 paused or slow | 402, 433, 403 | 833, 862, 984 | 1,863, 1,862, 1,862 | 682, 713, 773 |
| Live ack p99 | 35 without a fault | 393, 434, 391 | 735, 784, 900 | 1,735, 1,700, 1,703 | 1,487, 1,505, 1,559 |
| Drain | 500; 30,000 on slow links | 631, 732, 702 | 1,021, 1,062, 1,324 | 3,742, 3,762, 4,617 | 5,802, 5,852, 5,931 |
| Storm CPU with queries, s | 0.9 | 2.3, 2.6, 2.6 | 3.4, 3.5, 4.0 | 5.8, 5.9, 6.4 | 7.0, 6.9, 7.8 |
| Restart to ready | 5,000 | 544, 745, 648 | 1,857, 1,051, 1,054 | | |

Other variants, one run each unless listed:

| Flags | Dashboard p99 (during the drain) | Long p99 | Visibility p99 | Drain | Also |
|---|---|---|---|---|---|
| `--cells dense --days 30 --rebuild` | 8.9 (23) | 388 | 593 | 1,107 | Rebuild at 141 MB/s; target 275 |
| `--cells dense --days 30 --fault pause` | 8.1 (13) | 332 | 2,022 | 5,262 | |
| `--cells dense --days 30 --scenario reconnect --window 5s` | 6.3, 6.2, 7.3 (17, 7, 11) | 312, 332, 353 | | 642, 651, 802 | Live ack p99 16, 10, 16 |
| `--slow-links --fault pause --window 10s` | 16 (17) | 359 | 4,195 | 8,733 | |
| `--rate 2000 --check-every 10` | 30 (79) | 382 | 978 | 1,491 | Meets 2,000 queries/s at 50 ms, storm included |
| `--rate-search --window 5s` | 21 (26) | 344 | 726 | 1,112 | 6,000 queries/s held without a storm |
| `--window 150s --check-every 10` | 12 (84) | 226 | 433 | 631 | Includes the checkpoint after the storm |

Dense history was run for 30 days, and not 400, which would take 43 GB. The Go runtime of an aggregator holds 0.4 to 0.65 GB. Its resident set also
counts mapped segments, which the kernel reclaims under pressure: 15 GB with 400 days.

### Against the baseline

`storesum bench storm-hour --fault kill`, alternating with the `baseline` commit on M2. The dense runs are of commit `44e3783`.

| | `baseline`, 400 folded days | Now | `baseline`, 30 dense days | Now |
|---|---|---|---|---|
| Dashboard p99 | 195, 139, 215 | **10.1, 11.6, 12.5** | 279, 210, 191 | **10.4, 9.8, 10.0** |
| The same, during the drain only | 302, 211, 376 | 25, 47, 50 | 457, 354, 410 | 35, 25, 33 |
| Dashboard p50 | 17.6, 12.9, 17.4 | 2.7, 2.7, 2.8 | 22.3, 20.5, 20.5 | 2.8, 2.7, 2.5 |
| Long p99 | 2,175, 1,539, 2,368 | 380, 421, 521 | 7,573, 9,894, refused | 712, 629, 504 |
| Visibility p99 | 982, 760, 1,034 | 716, 742, 888 | 1,165, 914, 884 | 785, 723, 773 |
| Live ack p99 | 794, 717, 904 | 597, 564, 770 | 1,079, 662, 791 | 673, 622, 645 |
| Drain | 1,720, 1,435, 1,680 | 942, 952, 1,119 | 2,256, 2,203, 1,682 | 1,372, 1,231, 1,192 |
| Storm CPU with queries, s | 7.7, 6.7, 7.4 | 3.3, 3.4, 3.8 | 9.8, 9.8, 7.5 | 4.8, 4.2, 3.9 |
| Restart to ready | 8,612, 6,895, 8,613 | 841, 1,850, 1,046 | | |

## Side by side with ClickHouse

`bench/clickhouse/run.sh DIRECTORY` on M1 at commit `44e3783`: the same 872M dense cells and the same 8 cores, in three alternating runs. All rows were equal.
storesum runs three replicas on those cores, with TLS, the read barrier and the version list. A is ClickHouse's exactly-once set-up; B has rollups and is not exactly-once.

| | Target | storesum | A | B | Ratio of medians |
|---|---|---|---|---|---|
| Q1 | 2× the better | 1.35, 1.17, 1.60 | 342, 320, 429 | 9.7, 11.5, 9.6 | **7.2× B** |
| Q2 | 2× | 4.02, 4.04, 4.86 | 6,952, 8,566, 8,294 | 14.4, 14.9, 13.5 | **3.6× B** |
| Q3 | 2× | 3.04, 3.13, 3.97 | 50, 62, 57 | 10.7, 10.2, 9.0 | **3.3× B** |
| Q4 | 2× | 2.05, 2.07, 2.81 | 22, 23, 25 | 11.2, 11.0, 10.1 | **5.3× B** |
| Q5 | 2× | 3.18, 3.16, 3.95 | 70, 72, 72 | 14.9, 15.6, 12.5 | **4.7× B** |
| Q6, with no rollup in storesum | 30× A | 115, 126, 132 | 5,530, 7,074, 7,206 | 114, 101, 119 | **56× A** |
| Burst of 2,400 stores, p99 | 250 | 283, 302, 282 | 626, 726, 607 | 2,738, 3,212, 1,819 | 2.2× A |
| Storm drain | 500 | 822, 802, 962 | 664, 732, 650 | 2,575, 2,312, 1,890 | 0.8× A |
| Storm live ack p99 | 35 | 42, 59, 64 | 32, 26, 23 | 168, 222, 193 | 0.4× A |
| Storm CPU per replica, s | 0.9 | 2.0, 1.9, 2.2 | 2.6, 2.8, 2.6 | 13.0, 12.5, 10.1 | 1.3× A |
| Disk per cell, bytes, rollups included | Under ClickHouse | 3.77 | 3.82 | 4.53 | 1.01× A |

These cells have at least 10 shoppers, so they are larger than those on which A took 3.49 bytes. Folded cells take 6.15 bytes; ClickHouse was not run on them.

## Roofline

| | Limit | Measured | Ratio |
|---|---|---|---|
| Q6: 1.6G values at 2.1G a second per core in plain Go, 8 cores | 95 | 126 | 1.3 |
| Storm CPU per replica: 200 handshakes at 2,500 a second, and 2.7M cells at the 130 to 190 ns that the join costs alone | 0.43 to 0.59 s | 2.0 s | 3.4 to 4.6 |
| Rebuild: sequential write | 550 MB/s | 141 MB/s | 3.9 |

The second limit is of this design, not of the hardware: the storm's 10 to 30 MB would be written in under 60 ms.

## Other query shapes

Engine time, best of three, from `go test ./internal/aggregator/query -run xxx -bench Query -cpu 8 -stores 2400 -days 30` on M1 while other work ran, at an earlier commit:

| Query | ms |
|---|---|
| Store by category, 1.2M rows | 122 |
| Store by hour | 51 |
| Week by category | 1.6 |
| Comparison by day, by store, by category | 5, 8, 39 |

Under the same conditions, writing a million rows took 0.10 s as JSON, 0.43 s as Parquet, 0.61 s as CSV and 4.0 s as xlsx (`go test ./internal/aggregator/export -run xxx -bench Write -benchtime 1x`).
The dashboard painted all panels of 2,400 stores in a median of 398 ms, and at worst 512 ms (`go test ./test/analyst -run xxx -bench FirstPaint -benchtime 10x`).

## State growth

`storesum bench growth` on M1 at commit `44e3783`, one run: 240 stores, folded cells, corrections 30 days back, and a multi-day cell per store-day.

| Day | Cells | Bytes per cell | Go heap, MB | Resident, MB | Open |
|---|---|---|---|---|---|
| 30 | 27M | 7.46 | 23 | 75 | 64 |
| 100 | 91M | 7.09 | 23 | 79 | 94 |
| 400 | 365M | 6.94 | 26 | 116 | 155 |

## Gateway

`storesum bench gateway` on M1: 559,252 transactions over HTTP with fsync, at 16,700 a day for 33 days.

| | Target | Runs |
|---|---|---|
| Transactions/s in batches | 100,000 | 173,000, 187,000, 178,000 |
| The same, including each day's release | | 76,000, 80,000, 77,000 |
| Resident MB in a peak hour, with a full window | 30 | 36.8, 36.5, 36.4 |
| Of that, anonymous | | 13.6, 13.3, 13.5 |
| Single transaction, p50 / p99 | | 1.5 / 4.7, 1.2 / 3.5, 1.2 / 3.5 |
| Restart | | 365, 378, 470 |

`storesum bench fleet` runs 1,000 gateway processes at 3,000 baskets a day, takes 600 offline for 9 hours, and kills an aggregator while they reconnect.
In one run on M1, the totals matched the oracle and no query was refused. The drain took 2.96 s, backoff included. Live stores' visibility p99 was 326 ms, against
172 ms before the drain. A gateway's median resident set was 29.9 MB, of which 7.4 MB was anonymous.

## Sales under their own category

`storesum bench privacy --json`, with 85% of baskets identified:

| Baskets per store-day | Hour grain | Day grain | Day-grain target |
|---|---|---|---|
| 16,700 | 84.0% | 99.46% | 99% |
| 3,000 | 38.6% | 95.29% | 94% |
| 1,000 | 7.2% | 86.33% | |

## On separate machines

Virtual machines on shared hosts: aggregators with 4 cores and 16 GiB, load machines with 8 cores. Every aggregator reported the same processor
(AMD EPYC, family 26, model 2, AVX-512), but equal shares of one load cost 1.4 to 2.3 cores on different nodes. The network is a user-space tunnel with a
2.5 ms round trip, slower than a real LAN. It takes about half a core of a busy node, which the CPU figures leave out.
Every run is listed, times are in ms unless marked, and a refused query counts as 10,000. No run below had a wrong answer; the oracle checked every 5th to 200th answer, and all were checked for monotonic versions.
[bench/README.md](../../bench/README.md#on-several-machines) gives the set-up, and [journal/decisions/scale-out.md](scale-out.md) the earlier and invalid runs.

### Reference size

2,400 stores, 400 folded days (22.3 GB a node, more than its memory), 3 aggregators, 200 queries/s:
`storesum bench storm-hour drive --init-dir init --storm-time T --check-every 5`, with SIGKILL or SIGSTOP to `agg-0` 50 ms after `T`. No query was refused.

| | Target | No fault | Kill | Pause |
|---|---|---|---|---|
| Dashboard p99 | 25 | 27, 34, 43 | 63, 43, 60 | 31, 32, 33 |
| The same, during the drain only | | 68, 80, 89 | 122, 258, 131 | 50, 63, 66 |
| Dashboard p50 | | 6.5, 7.5, 8.1 | 8.1, 6.9, 8.1 | 7.9, 8.1, 8.5 |
| Long p99 | 1,000 | 538, 539, 609 | 859, 706, 896 | 293, 360, 401 |
| Visibility p99 | 250; 5,000 paused | 665, 838, 759 | 1,338, 1,166, 1,365 | 2,209, 2,024, 2,251 |
| Live ack p99 | 35 | 606, 867, 714 | 1,202, 811, 888 | 1,720, 1,758, 1,913 |
| Drain | 500 | 1,074, 1,289, 995 | 1,756, 1,435, 1,508 | 4,456, 4,297, 3,310 |
| Storm CPU with queries, busiest node (s) | 0.9 | 3.1, 3.6, 3.1 | 4.6, 4.0, 4.8 | 7.7, 7.1, 6.5 |

Only long queries and the paused visibility meet their targets here. Without a storm, the dashboard p99 at 500 queries/s is 14 to 15 ms.

### Rate held at a dashboard p99 of 50 ms

No storm, one load machine, 4 s a step: `drive --scenario steady --rate-search`, with `--preset large --days 30` for 24,000 stores (18.3M cells a day).
Only 30 days were loaded for that chain, so its 90-day and whole-history queries read 30 days.

| Stores | Aggregators | Target | Queries/s | p99 at that rate | Cores, busiest node |
|---|---|---|---|---|---|
| 2,400 | 3 | 2,000 | 5,000, 5,000, 5,000 | 47, 37, 45 | 2.9, 2.7, 2.8 |
| 24,000 | 3 | | 1,625, 1,375, 1,500 | 46, 39, 45 | 2.8, 2.6, 2.8 |
| 24,000 | 6 | 2,000 | 2,000, 2,000, 2,250 | 46, 40, 47 | 2.4, 2.2, 2.5 |
| 24,000 | 12 | 1.7 times that of 6 | 3,000, 2,750, 2,750 | 45, 39, 46 | 2.2, 2.0, 2.1 |

These searches ran on freshly started nodes. One that followed a storm at the reference size, at an earlier commit, held 3,500/s.
Twelve aggregators hold **1.4 times** the rate of six, which misses the target. A chain-wide query needs a sub-query and a read barrier in each of four replica groups, and waits for the slowest.
It costs about 4 ms of CPU on 3 aggregators and 7 ms on 12. At 3,000 queries/s, a sub-query waited 8 ms for its barrier and scanned for 1.2 ms.

### The storm at 24,000 stores

`drive --preset large --days 30 --window 10s --rate R --store-machines 4 --machine-number N --storm-time T`: stores on four load machines, queries on a fifth.

| Aggregators | Queries/s | Dashboard p50 | p99 | Visibility p99 | Drain | Refused | Storm CPU, busiest node | Cores per node over the window |
|---|---|---|---|---|---|---|---|---|
| 3 | 500 | | | | **Not after 90 s** | | | |
| 6 | 500 | 107, 23 | 820, 526 | 4.8, 4.1 s | 5.4, 4.8 s | 0, 0 | 16.8, 14.5 s | 1.8 to 2.6 |
| 12 | 500 | 15 | 290 | 1.6 s | 2.0 s | 0 | 5.8 s | 1.1 to 1.6 |
| 6 | 2,000 | 10,000 | 10,000 | 29.8 s | 32.7 s | 60,699 (about 4 in 5) | 95 s | 2.7 |
| 12 | 2,000 | 568 | 10,000 | 3.5 s | 6.0 s | 2,731 (about 1 in 9) | 19 s | 2.5 to 3.1 |

So six aggregators hold 2,000 queries/s only without the storm, and three are too few for this chain. The storm saturates the cores, and queries and ingest then slow each other down.
On three, one node refused 205,000 handshakes that had waited 1.5 s. That run was stopped before its answers were checked.

### Ten times the cells

`drive --cell-multiplier 10 --days 14 --window 10s` on 3 aggregators: 5,000 categories, 90.4M cells a day, a storm of 134 MB, 200 queries/s.

| Dashboard p50 | p99 | Visibility p99 | Drain | Storm CPU | Go runtime memory | Refused |
|---|---|---|---|---|---|---|
| 84 | 594 | 7.7 s | 18.6 s | 63 s | 3.9 GB | 13 long queries |

CPU breaks first: the nodes used 2.2 to 3.2 of their 4 cores before the storm. Q6 runs at low priority, and passed the benchmark's 10 s timeout. Every dashboard query was answered.

## Missed targets

| Target | Cause |
|---|---|
| Visibility of 250 ms, and drain of 0.5 s | Ingest credits are narrow, to protect the dashboard p99. Four to eight times the credit drained in 0.41 to 0.46 s, with a p99 of 28 to 36 ms during the drain and visibility still near 370 ms ([journal](storm-scheduling.md)). |
| Live ack p99 of 35 ms | A single update queues behind the burst of 1,800 live stores. Without the burst it takes 10 to 16 ms on 4 cores a replica. |
| Storm CPU of 0.9 s | The figure includes queries and the benchmark's probes. The join alone takes 0.47 to 0.68 s, and the rest of the profile is flat: rollups, handshakes, system calls and gRPC. |
| Rebuild at 275 MB/s | The receiver checks the threshold, digest and magnitude of every cell, which is two thirds of its time. |
| Dashboard p99 on virtual machines | A query crosses the 2.5 ms network for the client and for the barrier, and the tunnel takes CPU. The shares of these were not measured apart. |
| 12 aggregators at 1.7 times the rate of 6; the storm at 24,000 stores | See the sections above. |
| Gateway: 100,000 transactions/s with releases, and 30 MB | Folding is serial. About 23 MB of the resident set is pages of the one binary, shared between processes. |
