# Single queries on the sums

## Problem

Q1 to Q5 had become twice as slow between 7c8327c and c96d0c9. The target is a p99 no higher than 7c8327c's, and a Q6 no slower than c96d0c9's.

## Method

`storesum bench storm-hour --mix queries --tidy --days 30 --fault kill --check-every 10` on an otherwise idle 32-core VM, with the commits alternating.
7c8327c has neither `--mix` nor `--tidy`, and behaves as if both were given. Times are in ms. No query was refused, and no checked answer was wrong.

## Changes

- **The benchmark timed a rebuild.** The hours before the storm make large overlays, which wait for 3 s of quiet. `storesum_query_rollups_pending` was 0 meanwhile,
  so the window opened just before the builds. The gauge now counts deferred tasks. The rebuild after the storm is still inside the window, as it would be in use.
- **Q6 paid for its output again and again.** Each day of each shard scattered a whole grid of products and hours twice, and each task added 49 lanes to the table, mostly empty.
  Reads now accumulate over a period's days, and skip empty lanes: 609 to 569 ms of CPU in one pair of runs of `BenchmarkQueryCost` on a loaded machine.
  Tasks of long scans are also four times as large. Over half of Q6 is the kernel that decodes cells.

## Result

The pairs ran on two VMs. The larger tasks came between them.

| | 7c8327c | Now | c96d0c9 | Now |
|---|---|---|---|---|
| Q1 to Q5, p99 | 15.3, 11.1, 10.0 | 11.7, 9.9, 10.6 | 20.3, 14.5, 10.4 | 8.2, 9.4, 8.3 |
| The same, during the drain | 54, 22, 25 | 32, 22, 24 | 61, 65, 79 | 19, 30, 20 |
| Q1 to Q5, p50 | 3.2, 2.8, 2.6 | 2.9, 2.8, 2.7 | 3.0, 2.7, 2.6 | 2.3, 2.4, 2.3 |
| Q6, p50 | 311, 271, 242 | 359, 307, 281 | 249, 262, 233 | 223, 241, 242 |
| Drain | 1,119, 1,091, 976 | 792, 741, 682 | 603, 536, 445 | 607, 722, 635 |
| Storm CPU of the busier survivor, s | 3.55, 3.90, 3.20 | 3.37, 3.08, 3.02 | 2.92, 2.57, 2.09 | 2.62, 3.03, 2.67 |

## What the tail is

Mostly the read barrier during the drain. These runs had `--days 2 --window 3s`, and give latencies during the drain.

| Variant | p50 | p99 |
|---|---|---|
| 7c8327c | 3.9, 3.8, 3.7, 3.9 | 16, 18, 11, 15 |
| Now | 6.3, 6.3, 6.5, 5.5 | 23, 20, 25, 23 |
| `Shard.Advance` without live rows (wrong sums) | 4.2, 4.6, 4.0, 4.5 | 14, 15, 12, 66 |
| Four goroutines advance the shards, not two | 5.4, 6.3, 5.4, 4.7 | 69, 44, 16, 55 |
| The publishing goroutine and two others do (8 runs, on a noisier VM) | 6.2 to 8.2 | 20 to 98 |

So live rows cost a query about 2 ms in the drain, and we kept neither way of scheduling them. No single function has a third of their time.

In the last variant we also counted garbage collections. A storm allocates about 200 MB, and a survivor collected during 6 of the 8.
Their p99 was 20, 22, 33, 52, 77 and 98, against 21 and 22 without one. Postponing a collection while releases are frequent was not tried.
