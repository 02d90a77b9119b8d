# Automatic repair

## Problem

Nothing replaced a dead node. The operator's `replace-aggregator --lost` took 171 s at 600 stores and 1,100 days, of which the copy took 12 s. The rest was sums, built on half the cores while the move waited.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who acts | Every surviving replica of the shard. Each step is a compare-and-swap, so the second one fails harmlessly. | The lowest responsive id: one node with a full disk would stop all repairs, and it need not probe the failed node often. |
| When a node has failed | A majority of the shard's replicas reports `replace_after` of silence. | One observer: a broken link or its own pause would move data. |
| How it leaves | An ordinary joint move. | `lost`: it asserts that the node never runs again, which a timer cannot know. |
| What records it | `placement.replaced`, which needs no signature. | Nothing: a rebalance would move shards back to the dead node, and the aggregators could not tell their moves from an operator's. |
| A node returns during the move | The move finishes, and the node is the next spare. | Cancelling: a node that flaps would restart the copy each time. |
| A zone is lost | No zone gets more replicas than the fullest had, so nothing may move. | A second replica in a surviving zone: its loss would later take the majority. |
| When the move ends | When the cells are copied. Missing sums then block reads there, so they are built on all cores while other replicas answer. | After the sums. An operator's move to a serving node still waits, since nothing is at risk then. |

## Exclusion during the move

A move used to cancel every exclusion, and `--lost` made up for that. Without `lost`, a survivor that restarted during the copy would have waited for the dead node: repair would have made three replicas less available.
An in-sync set now stays if none of its members leaves and it is a majority of both replica sets. The reason for cancelling was a committed member that leaves, which this still excludes.
A learner phase before the joint one would have shortened that window without closing it, at the price of a third revision. It was not built.

With five replicas, a move ends without a second dead member. Otherwise two failures and one spare would repair nothing.

## Measured

`storesum bench storm-hour --fault replace --rate 214 --check-every 50`, one run on an idle machine of 32 cores, with 4 for each aggregator: 2,400 stores, 400 days, 3.5 billion cells. The times are from its progress log.

| From the end of `replace_after` | Seconds |
|---|---|
| The spare is a replica (target 180) | 188 |
| It has its sums | At most 216 |

The page p99 was 53 ms, one request was refused beside 8,093 answers, and the 161 checked answers were right. The copy now takes most of the time, and was not profiled. Nor was the refusal traced; each step of a move re-forms the quorums.

## The copy's cores

A profile of the spare at 240 stores and 200 days, on a loaded machine, gave 9.4 CPU s to validating the copied cells and over 14.8 s to sums. The code showed two causes of a slow copy.

| Cause | Change |
|---|---|
| A node with only incoming shards counted as serving, so the copy had a quarter to half of its cores. | It has all of them. |
| Each shard finished by itself. Its sums then competed with the other shards' copy, and each step re-formed the quorums. | Shards that make the same move finish in one step. The first ones therefore finish later. |

One run with both (3e2e949f, profiled for its first 60 s) gave 161 s to the third copy, from 188, and 229 s to the sums, from at most 216. None of 8,548 requests was refused, one page took 1.2 s, and the p99 was 54 ms.
The changes were not timed separately, other commits lie between the runs, and the earlier refusal was never traced.
The spare used 3.1 of its 4 cores: 98 of 185 CPU s validated the copied cells, 53 were system calls, and 47 merged days.

## Fault checker with sites, slow nodes and repair

Three clusters ran at a time, on five cores.

| Seeds | Result |
|---|---|
| 1013 to 1015 | They had failed `progress` while 48 other aggregators started on their four cores. Without that load none did, which fits starvation but does not prove it. 1013 and 1015 passed. |
| 1014 | An error of the checker. Late postings linked a partial replay to a day 32 days back, and it omitted `history=true`, so the gateway answered `too_old` as documented. |
| 1021 to 1026 | 1,305 faults passed. |
| 1031 to 1036, after the changes above | Five passed, with 1,047 faults. 1034 reported a `NEGATIVE_DAILY_CATEGORY` caveat without a cause, which was an error of the checker. |

The caveat of 1034 was on a Sunday without coupons. The gateway's disk showed that the same version had released that week's table, with a rest of the caveat's department, and the week had two coupon days.
A weekly rest and its caveat are both on the week's first day, and the checker looked for a negative line only on that day. It now also accepts one that it has traced into that very weekly cell.
Late postings usually mark the Sunday too, which may be why other seeds passed. The workload depends on timing, so the seed's later pass (200 faults) proves little by itself.

### Seed 1044

At 6c7a0af5, five of the seeds 1041 to 1046 passed, with 1,053 faults, two at a time on five cores of a loaded machine. 1044 had two violations. Neither is a wrong figure, and **neither is diagnosed**.

| Check | Record | Next step |
|---|---|---|
| `progress` | An aggregator lost its disk while its links had 2 Mbit/s, and was not ready 40 s later. | The run had only 38,602 cells, so they do not explain the time. Measure what else crosses the link during a recovery: forwards, statuses and summaries. |
| `coverage` | S6 had a version with 71 `UNVERIFIED` days, for which the model knows no cause. A clone had just taken over, after a central restore and an old disk. | Compare the range that the adoption flags with the checker's causes. A flag that is too wide costs exactness, not correctness. |
