# The pages' tail in a storm: shares, processors and collections

## Problem

The [shares of the cores](core-shares.md) had been timed only on a loaded machine. On an idle one, at the 761 pages a second that 0.6.0 holds with a p99 of 58 to 67 ms, they had 103 and 109.
Earlier runs had their slowest pages after the drain, so we suspected the early collection, and expected to delete it.

## Method

`storesum bench storm-hour --preset large --days 100 --fault kill --rate RATE` on an idle machine of 32 cores, with `gctrace` and a log of each node's maintenance, on one time axis with the pages.
Commit 451b6603 has the variants and the script. **Each row is one run, and its answers were not checked.** Times are in ms.

## The collector

| Early collection | Processors in the storm | Pages a second | Page p99 | The same in the storm's first three half seconds | Refused |
|---|---|---|---|---|---|
| With filler, as before | 16 | 761 | 103, 109 | 228, 112, 144; 231, 186, 136 | 0 |
| None | 16 | 761 | 86 | 178, 145, 99 | 0 |
| On 4 processors, without filler | 16 | 761 | 120 | 241, 157, 119 | 0 |
| With filler | 8 | 761 | 91 | 174, 141, 107 | 0 |
| With filler | 8 | 967 | 111 | 154, 130, 160 | 0 |
| On 4 processors, without filler | 8 | 967 | 117 | 130, 160, 162 | 0 |
| With filler | 16 | 1,472 answered | Refused | Refused | 1,121 |

- **The guess was wrong: the storm's first 1.5 s set the p99,** in every variant. The slowest 1% spent 20 to 67 ms in the queue, 22 to 47 at the barrier and 38 to 56 in the scan.
- **The early collection is needed.** The run without it at 761 happened to have no collection in the storm. In the next table, each of the five runs with one in the storm's first 1.5 s on a traced node had pages of 300 ms or more, and four refused pages.
- **A collection on 4 processors hurts less.** Go dedicates a quarter of the processors to it, so 8 give it two of the four cores, and 16 all. At 967, the 90th percentile of the pages during the first forced collection after the drain was 22, 26 and 28 on 4 processors, and 50, 83, 90, 95 and 100 on 8. It takes 210 to 270 ms on 4, and 230 to 460 on 8.
- **The filler delays the collection when it matters.** It takes 110 ms at 761, but took 2.7 to 3.8 s on saturated nodes, and pushed one collection into the storm. The storm's first seconds show no gain from it. We did not repeat the measurement at low page rates, for which it was written.
- Preparation and builds after the drain give half seconds with a p99 of 40 to 70 ms at 761.

## The shares

These have no early collection and 8 processors, unless marked. At 967, the p99 allows 193 pages over 100 ms.

- *One permit:* one of four ingest permits while any request is in progress, and not two or three.
- *Strict:* any queued page outranks both classes, and holds them. Live had yielded only beyond 15 ms, without a hold.
- *Narrow:* the live window is a 64th of its queue, and not a 16th.
- *Low:* minimum shares of 15% and 5%, and not 25% and 10%.
- *Follow:* group sums follow publications every 50 ms, also at a peak.

| Variant | Builders | Pages a second | Collection in the storm, s | Pages over 100 ms: first 3.5 s; later | p99 | Refused | Visible p99 | Drain |
|---|---|---|---|---|---|---|---|---|
| None (the machine's first run; the host took cores) | 2 | 967 | 0.7 | 1,233; 259 | | 196 | 2,206 | 4,398 |
| One permit | 1 | 967 | 1.2 | 1,486; 13 | | 284 | 2,274 | 5,274 |
| Strict | 2 | 967 | | 769; 21 | 143 | 0 | 1,909 | 3,368 |
| Narrow | 1 | 967 | | 217; 6 | 105 | 0 | 1,548 | 2,637 |
| Follow (the host took cores) | 2 | 967 | 2.9 | 898; 79 | 141 | 0 | 2,437 | 3,872 |
| One permit, strict, narrow | 1 | 967 | | 110; 70 | 100 | 0 | 1,750 | 3,733 |
| The same on 16 processors | 2 | 967 | 1.1 | 874; 61 | 454 | 120 | 2,477 | 5,242 |
| All five | 1 | 967 | 0.9 | 428; 30 | 140 | 0 | 3,729 | 5,152 |
| One permit, strict, narrow | 1 | 1,200 | 1.5 | 2,523; 106 | | 667 | 2,444 | 5,203 |
| All five, and the early collection on 4 processors | 1 | 1,200 | | 31; 415 | 137 | 0 | 3,685 | 5,606 |

Only the killed node's two peers were traced. Leaving the early collection out was a mistake: where a collection fell decided more than the variant did, so **the gain of each change by itself is not established.**

## Choice

One permit, strict, narrow, and a live share of 15%. One builder beside requests. The early collection without filler, on as many processors as cores. The processors double only once a request has been refused, and no longer for a queue.

- The backlog keeps 10%, since handshakes use it, and 640 to 930 were shed with 5%.
- *Follow* showed no gain, and would wake an idle node five times as often.
- The cost is freshness: a storm on busy nodes is visible later. Pages win, since data arrives hourly.

We landed that combination without having run it. The next table has its first runs.

## Where the time goes

These are all runs of f861c9f7, on one idle machine of 32 cores. Every answer's versions and totals were checked, and one in 100 in full; none was wrong or refused.
The limits and the method are those of [0.6.0's table](corrected-benchmark.md#the-table). The runs of 0.6.0 between those at 761 had a p99 of 80, 159 and 378, with 86 refused in the last, on a busier host.

| Pages a second | 761 | 967 | 1,093 |
|---|---|---|---|
| **Drain, s** (limit 0.2) | **2.9, 3.2, 3.8** | **3.8, 3.8, 3.2** | **5.3** |
| Live stores acked: half, s | 0.88, 0.97, 1.20 | 0.93, 1.08, 1.09 | 1.07 |
| 90% | 1.49, 1.68, 2.22 | 1.84, 1.95, 1.82 | 1.81 |
| The last | 1.83, 2.19, 2.71 | 2.19, 2.18, 2.19 | 2.01 |
| Returning stores acked: half, s | 2.08, 2.27, 2.41 | 2.51, 2.59, 2.43 | 2.70 |
| 90% | 2.67, 2.89, 3.40 | 3.43, 3.34, 2.91 | 3.92 |
| The last | 2.87, 3.17, 3.79 | 3.76, 3.79, 3.16 | 5.28 |
| Long tail, from 90% to the last, s | 0.20, 0.28, 0.39 | 0.33, 0.44, 0.24 | 1.36 |
| Shed handshakes | 0 | 0 | 158 |
| **Page: median, ms** (limit 1.7) | **8.3, 8.4, 9.4** | **10.0, 9.6, 9.2** | **11.0** |
| p99 | 70, 61, 77 | 75, 88, 82 | 100.3 |
| Mean page, ms: queue; barrier | 0.9, 0.8, 1.5; 2.9, 2.7, 3.6 | 1.9, 2.6, 1.6; 3.5, 3.9, 3.4 | 3.4; 4.8 |
| Scan; encoding; network | 6.1, 6.1, 6.9; 1.1 to 1.2; 1.7 to 1.9 | 6.8, 6.9, 6.5; 1.1 to 1.2; 1.8 to 2.0 | 7.6; 1.2; 1.9 |
| Slowest 1%, ms: queue; barrier; scan | 18, 11, 20; 23, 16, 24; 40, 46, 46 | 30, 34, 26; 12, 21, 27; 44, 44, 37 | 42; 31; 62 |
| Those that were sent during the drain | 18%, 76%, 37% | 63%, 37%, 29% | 13% |
| **Surviving nodes' cores up to the 90%:** user code | 74%, 75%, 72% | 74%, 77%, 78% | 78% |
| Kernel, sockets and files included | 10%, 8%, 9% | 10%, 9%, 11% | 8% |
| Idle; idle while waiting for the disk | 15%, 15%, 18%; 1% | 15%, 13%, 10%; 0% | 13%; 0% |
| **Idle in the long tail:** `agg-2`; `agg-4` | 17%, 37%, 24%; 23%, 24%, 10% | 7%, 17%, 19%; 18%, 12%, 21% | 30%; 27% |
| The other three | 30% to 59% | 18% to 48% | 41% to 46% |
| The cores' wait for the host's, over the whole run, s | 5, 68, 102 | 10, 3, 7 | 4 |

At 967, the drain takes 16 to 19 times its limit, and the median page 5 to 6 times.

- **The nodes compute.** The last stores are on the killed node's two peers, which stay busiest in the tail. At 1,093, the tail probably consists of the shed gateways' backoff.
- **Most of the slowest pages now follow the drain,** in five runs of seven, in clusters of one or two seconds. These runs were not traced; in the traced ones, such clusters were collections.
- **Freshness got worse.** At 761, the visible p99 was 1.3 to 1.8 s before this change, and is 1.8 to 2.7 s, in part on a busier host.
- A whole run takes about 150 s, against 100 with the nodes of 0.6.0. We did not find the step that takes the difference.

## What stands in the way

- A page still takes 11 to 14 ms of CPU time. In a profile of the storm's first 3 s on a peer of the killed node, scans had 35% of the samples. At 1,200 a second, pages take about 85% of the killed node's peers before any ingest, so the collection after the drain queued pages for 200 ms.
- A node allocates about 2 GB in the storm, of at most 3 GiB of headroom, and the early collection leaves only two thirds of that for certain. So a storm at the worst moment can still meet a collection, and on a node of 16 GiB, with 2 GiB, it probably does. Less allocation is the remedy.
