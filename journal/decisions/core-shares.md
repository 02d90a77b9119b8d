# Shares of the cores in place of deadlines

[Runs on an idle machine](storm-tail.md) have since changed the thresholds, the permits and the live share.

## Problem

[Pacing](ingest-pacing.md) drained the live queue in 1.3 s and the backlog in 7 s, whatever the work and whatever the pages needed. That was wrong in both directions.

- One node with a survivor's load of the large storm (12,000 stores, 4 cores, 230 pages a second) drained in 4.7 to 4.9 s, and in 1.4 s without pacing.
- A week's backlog of a quarter of the stores was forced through in 8 s, and 39% of the pages were refused at a third of the capacity. With a deadline of 25 s, none was.

## Rule

`share.Ledger` has it, and [the manual](../../docs/internals/execution.md#shares-of-the-cores) its constants. The reasons:

- **Only the start of work is gated.** A join or a publication at a low priority would make a read barrier, and so a page, wait for it. Another replica's ack waits for it too.
- **The signal is the pages' queue,** not idle CPU time. It needs no sampling, holds under a quota or a neighbour, and includes what ingest costs indirectly: the collector, and the moves of group sums that a page applies itself.
- **The minimum is in measured time,** not in bytes. A backlog's cost follows its days, and most of it is the sums'. The time is wall time, so on saturated cores a class gets less CPU time than its nominal share.
- **Pushes are charged to Live while a live push is queued or in the window, and otherwise to Backlog.** A publication mixes both classes and all replicas' pushes, so an exact attribution does not exist. Forwards count, so a busy node admits little while an idle peer is draining its queue.
- **Debt is capped at 250 ms.** Work on idle cores is charged too, since the share is a minimum and not an addition. Without the cap it would stop a class for seconds afterward.
- **A close is recognized by its cells of breakdowns.** Its size is that of a large store's hour. A late return changes a few such cells too, hence the count. The push still carries the store's latest hour, which waits with it.

Deleted: `pace`, the drain times, the pause of ingest for the first request after an idle time, the 8 ms between handshakes, and the eightfold window under overload, which worked against the pages.

## Options

`bench storm-hour --preset large --days 8 --stores 6000 --aggregators 1 --cores 2`, so half of a survivor on half of its cores. The node answers about 450 pages a second at most.
**The machine was loaded** (a load average of 18 to 126 on 32 cores), and equal runs differ by a factor of two. Each figure is one run, and the variants alternated. Times are in ms.

| 274 pages a second | Refused | Page p50; p99 in the drain | Visible p99 | Drain |
|---|---|---|---|---|
| Deadlines (0.6.0) | 0, 0 | 26; 240 and 29; 94 | 1,409, 1,933 | 4,021, 4,155 |
| No gate at all | 161, 233 | Refused | 1,554, 1,025 | 2,338, 4,066 |
| Shares; Backlog yields only to pages | 0, 0, 0 | 13; 75, 12; 87 and 15; 79 | 882, 1,690, 1,418 | 3,943, 4,293, 3,872 |
| Shares; Backlog yields to a live burst too | 58, after the drain | 21; 99 | 1,431 | 4,163 |
| The same, yielding to any queued page | 80 | Refused | 2,027 | 4,155 |

| 163 pages a second | Page p99 in the drain | Visible p99 | Drain | Shed handshakes |
|---|---|---|---|---|
| Deadlines | 30, 75 | 687, 691 | 1,691, 3,802 | 0, 15 |
| Backlog yields only to pages | 54, 80 | 607, 715 | 1,545, 3,837 | 0, 112 |
| **Backlog yields to a live burst too** | 62, 62 | 580, 667 | 1,662, 3,860 | 0, 99 |
| The same with a permit for each core | 105 | 731 | 1,729 | 0 |

At 363 pages a second offered, deadlines refused 200 requests and shares 60. At 600, above the capacity, live stores were visible in 1.7 and 1.6 s, and the drain took 4.0 and 9.4 s: ingest keeps its minimum and no more.

The order of the two classes made no difference beyond the noise, so we kept the one that states the priority. Two cores cannot show the gain in the drain, because both builds have one permit there and the node is CPU-bound.
The fall from three permits of four to two while pages wait is unmeasured for the same reason.

## A week's backlog

Three nodes of one core, 3,000 stores, and 244 pages a second, which take 45% of the cores. A quarter of the stores return with 174 hours each, over slow links. One run each, on the loaded machine.

| Variant | Refused | Page p99, ms | Drain, s |
|---|---|---|---|
| Deadlines (0.6.0) | 925 | Refused | 17 |
| The rule above, by the present queue alone | 684 | Refused | 14 |
| And a hold after each queue, with a fifth of the window meanwhile | 0 | 253 | 17 |
| The same with a debt of up to 1 s | 0 | 192 | 16 |
| **A hold, and a window that then reopens over 1 s** | 0 | 143 | 23 |
| The same with a debt of up to 1 s | 0 | 132 | 23 |

**We had expected the first rule to be enough, and it was not.** Such a push costs each replica about 8 ms, half of it up to 250 ms later, when the group sums follow. The queue of pages is empty for moments even in an overload, not least after refusals.
Each such moment let each of three nodes admit a full window, 120 ms of one core in all, and the cap on debt then forgave it. With the hold and the slow reopening, the cores are 80 to 100% busy, and the queue peaks at 50 to 150 ms. The longer debt gained too little to risk starving handshakes.
The target of 100 ms is missed on these nodes. A window is a quarter as long for each core on nodes of four, which we could not measure.

## The final rule

The storm is that of the first tables, on the corrected benchmark, and includes [cheaper reconnects](resumption.md). Each figure is one run on the loaded machine. Times are in ms.

| Case | Build | Refused | Page p99 | Visible p99 | Drain |
|---|---|---|---|---|---|
| Storm, 167 pages a second | 0.6.0 | 0 | 49 | 851 | 3,906 |
| | Shares | 0, 0 | 43, 145 | 506, 679 | 1,290, 2,752 |
| Storm, 273 pages a second | 0.6.0 | 0 | 146 | 1,283 | 3,832 |
| | Shares | 0 | 124 | 957 | 2,404 |
| All of 3,000 stores close their day; three nodes of one core, 243 pages a second | 0.6.0 | 107 | Refused | 1,271 | |
| | **Shares** | 0 | 103 | 3,470 | |
| | Shares, with a close as Live | 0 | 209 | 1,873 | |
| Recall: `--days 31 --returns 60 --offline-stores 0`, 145 pages a second | 0.6.0 | 84 | Refused | 3,069 | 3,069 |
| | Shares | 33, 0 | Refused, 58 | 8,156, 4,910 | 8,169, 5,003 |

**A close is a real trade-off.** When every store closes at once, the hour in the same push misses 2 s as Backlog, and pages miss 100 ms as Live. Pages win. The other variant is `maxLiveBreakdownCellCount` raised to 32,000.
Meeting both needs a gateway that sends the hour and the close as two versions, or closes that are spread over minutes. We did not measure live stores beside a close or a recall of the others.

The recall's 33 refusals came from one stall of 570 ms, 6 s into the drain, with 5.3 GB of anonymous memory on two cores. We take it for a collection, and did not confirm that.

## What we found on the way

- **A shed handshake sets the drain.** Every run with one took 3.8 s or more, and every run without one under 2.4 s: the gateway waits 1.5 s, is shed, and backs off for up to 2 s while the cores idle. The queue now holds a connection for 2.5 s, which is still under a gateway's timeout of 3 s. The first two tables precede that change, and the hold.
- **The worst pages come after the drain.** In a trace of 200 ms steps, the pages' queue peaked at 102 ms during the storm, and at 316 ms about 1.4 s after it. That coincided with the early collection and the preparation of sums, which start once `stormGap` has passed. Neither can yield once it has started. This, and no longer admission, set the p99 of that run.
- A window is admitted before its cost is charged, so the queue of pages overshoots its limit by up to a window's work: 50 to 100 ms on two cores. Charging an estimate at admission is the next thing to try.
