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

That exact combination was first run in [the final figures](../../docs/internals/performance.md).

## What stands in the way

- A page still takes 11 to 14 ms of CPU time. At 1,200 a second, that is about 85% of the killed node's peers before any ingest, so the collection after the drain queued pages for 200 ms.
- A node allocates about 2 GB in the storm, of at most 3 GiB of headroom, and the early collection leaves only two thirds of that for certain. So a storm at the worst moment can still meet a collection, and on a node of 16 GiB, with 2 GiB, it probably does. Less allocation is the remedy.
