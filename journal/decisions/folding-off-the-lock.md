# Folding without the ingest lock, in bounded time

## Problem

At 167,000 baskets and 5,000 categories, a review measured tills blocked by the day-end cut test for 2.9 s, 15 s with 20 shopper ids, and 113 s with
30 ids and late sales. The target is a p99 of 50 ms.

## The lock

| Option | Result |
|---|---|
| Fold a copy of the buffer and the cells, and install it | Not built. The copy is made under the lock, version numbers move meanwhile, and the checkpoint still blocks. |
| Two mutexes (chosen) | Everything but ingest holds the outer one, and gives up the inner one for a slow step. Ingest then only appends to the log and queues its arrivals. Nothing is copied, and no version appears during a step. |

The same call covers the run, the checkpoint, the spill of the id index, the scan of an expiring log segment and the reading of a delta. They were
not measured one by one. A void that arrives during a run can cancel only a sale of an open hour; otherwise it is a refund, as it would be a moment later.

## The cut test

A limit of 200 steps a line came first. An ordinary 16,700-basket day needed 459, lost its breakdown, and took the 10-day share from 99.5% to 97.9%.
Departments are joined by few lines, so every vertex of one failed at the same cut, each with its own searches, in every round. A cut of under `k`
shoppers now marks all vertices behind it as failed, which is exact. That day then needed 77 steps, and ten-times tables 12 to 232.

Twelve ids with late sales still needed 2,587 steps and 62 s, because greedy paths fail where no weak cut exists. The limit is now 400 a line plus
50 million. That table reaches it, and keeps the same 44% of categories as without it.

## Results

`BenchmarkTillsDuringDayClose`: 500 single sales a second in an open loop, real fsyncs, no HTTP, `GOMAXPROCS=4`, on a shared 32-core AMD EPYC at a load
average of 55 to 135. The locked column is one run with the new cut test alone.

| Load | Till p99 with the lock, ms | Without, 4 runs, ms | Duration of the close, s |
|---|---|---|---|
| Usual | 462 | 8, 8, 35, 70 | 0.6 to 0.7 |
| 20 ids | 1,663 | 6, 6, 10, 17 | 1.5 to 1.8 |
| 30 ids, late | 2,840 | 8, 12, 15, 15 | 1.1 to 3.5 |
| 12 ids, late | 17,612 | 8, 11, 15, 119 | 11 to 18 |
| Usual, after 32 days | not run | 9 (one run) | 0.4 |

Two of 17 runs missed 50 ms. The hourly runs had a p99 of 11 to 78 ms. The outliers do not follow the load's shape, so they are probably the shared
disk and cores; that was not confirmed on a quiet machine.
