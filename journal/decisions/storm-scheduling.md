# What set the dashboard p99 in a storm

## Problem

With the scans down to a few milliseconds, the storm's p99 was still 70 to 100 ms. Timers showed the read barrier at a p50 of 0.4 ms
and a p99 of 70 to 120 ms ([query-scheduling.md](query-scheduling.md)). We suspected four causes:

1. A barrier waits for everything that a peer has fsynced and this node has not. The ingest credits (48 live and 4 backlog pushes per replica) bound that.
2. Ingest kept all four Go processors busy, and Go then polls the network only every 10 ms. A query crosses the network four times.
3. Garbage collection.
4. Too many cores given to staging.

All runs: `storesum bench storm-hour --days 30 --window 3s --check-every 50`, 2,400 stores, folded cells, 4 cores per aggregator, on an
idle 32-core machine without AVX-512 whose host had other tenants. Three runs each, in ms. "Storm p99" counts only the queries during the drain.

## Round 1

| Change | Storm p99 | Visibility p99 | Drain |
|---|---|---|---|
| None | 132, 93, 107 | 460, 346, 368 | 572, 430, 422 |
| 512 MiB heap ballast | 141, 73, 110 | 499, 301, 517 | 642, 391, 643 |
| *The rest also have the ballast* | | | |
| `runtime.Gosched` after each staged delta | 82, 69, 67 | 386, 391, 389 | 430, 451, 442 |
| Two staging cores in all, not two per lane | 78, 75, 77 | 361, 379, 375 | 431, 417, 432 |
| GOMAXPROCS 8 on 4 cores | 53, 62, 59 | 313, 295, 291 | 395, 372, 382 |
| Two staging cores and GOMAXPROCS 8 | 49, 50, 36 | 368, 342, 399 | 392, 411, 412 |
| 8 live and 2 backlog credits | 29, 42, 43 | 479, 433, 478 | 502, 472, 498 |
| Those credits and GOMAXPROCS 8 | **22, 19, 19** | 419, 395, 432 | 452, 422, 472 |

Wrong guess: the collector. The ballast did nothing, and was dropped. Spare processors halve the p99 and also speed up the drain, because the kernel preempts where Go does not.
Smaller credits cut it to a third, and cost about 100 ms of visibility.

## Round 2

A count of pushes suits only one delta size and one disk, so the credits became bytes, and grow with the lowest recent ack latency. That growth
was not measured on a slow disk.

| Live, backlog credit | Storm p99 | Visibility p99 | Drain |
|---|---|---|---|
| 32 KiB, 40 KiB | 51, 43, 27 | 613, 498, 453 | 653, 532, 490 |
| 64 KiB, 40 KiB | 36, 44, 42 | 381, 419, 444 | 431, 448, 462 |
| 32 KiB, one push | **18, 22, 23** | 424, 393, 491 | 542, 499, 642 |

The backlog sets the p99, and the live credit sets visibility. We took 48 KiB and one push.

## Round 3: the long scans' sleep

Long scans slept 1 ms whenever no core was idle, which was the earlier answer to cause 2. Dense cells, `--window 8s`, four alternating runs:

| | Dashboard p99 | Long p99 |
|---|---|---|
| With the sleep | 33, 17, 15, 16 | 835, 786, 676, 600 |
| Without | 17, 19, 21, 16 | 506, 523, 603, 472 |

Removed: a quarter off long queries, for a dashboard difference inside the noise.

## Round 4: announcing

The credits treat a symptom. The cause is that a barrier waited for whatever a peer had *fsynced*, although only what has been *answered* matters.
Now a replica announces a state in a second step, normally when all replicas hold it. Visibility and acks need a majority of announcements, and a barrier
waits only for announced states, which this node almost always has. It costs one more status message for each write, and 40 ms on each ack while
a replica is slow but still counts as responsive.

| Protocol; live, backlog credit | Storm p99 | Visibility p99 | Drain |
|---|---|---|---|
| Before; 48 KiB, one push (six runs) | 61, 25, 27, 40, 45, 37 | 578, 411, 393, 413, 420, 374 | 771, 642, 512, 562, 551, 542 |
| Announcing; the same | **17, 16, 18** | 423, 392, 403 | 602, 582, 602 |
| Announcing; 96 KiB, 40 KiB | 26, 24, 18 | 418, 423, 402 | 532, 512, 522 |
| Announcing; 192 KiB, 100 KiB | 28, 36, 36 | 368, 390, 366 | 417, 461, 412 |

Wrong guess: that announcing would make wide credits free. It halves the p99 at equal credits, but wide credits still saturate the cores, and queries then wait for CPU.

## The trade-off that remains

Dashboard p99 is the first target, so the credits stay narrow. Four to eight times the credit meets the 0.5 s drain target and misses the 25 ms one during the drain.
No setting reached 250 ms of visibility. With narrow credits few pushes overlap an fsync, so a disk that other processes share lengthens the drain: 1.2 to 1.9 s on such a machine.
