# Extending the black-box checker to the day close and to forks

Written, like the first checker, from the docs, the .proto files and the command line, without reading the implementation.

## Problem

The first checker described the previous release. On this one it reported 24,322 violations in 98 faults, from its own model:
it knew no day close, no late posting and no fragments. It also lost the history of a failed run, called a failed subset search a
violation, and never lost a gateway's disk, which is where the first release's wrong `complete` answers had been.

## Decisions

**Two kinds of store.** Line attribution finds which raw lines each cell holds, and so checks privacy. After a restore a cell holds an
"excess", which need not be a sum of lines. Options: model the quarantine (a second implementation of the hardest code, from
prose); drop attribution (loses privacy checks); or split the stores. Four stores keep attribution and get process and link
faults. Two get forks and clocks, and a check that knows nothing of folding: for each day that an answer does not flag,
required <= released <= sent. That inequality runs on all six stores, and found four of the eight bugs.

**What "required" means** was the real design work. "A complete answer lacks no saved sale" is false as it stands: no aggregator
can know of a late upload at an offline store. Each batch therefore carries the version and time from which it is knowable. A sale that was
on time gets no such allowance, even if its disk is destroyed.

**Scenarios run in the till's goroutine**, not in the fault scheduler, because only the till knows which disk has which sale. They
overlap the aggregator faults all the same. Each ends by deleting all gaps, which makes the check stricter: the replayed days must then be exact.

**A 304 is recorded as the old answer at the new time.** No new check was needed for batches.

**The history is a value**, and `Check` is a pure function of it. That gave saving, `recheck` and planted errors at once. The planted
errors edit the test's own fresh history rather than a fixture, so they cannot go stale. They cost about 1 s each.

**Subset search**: whole days, then whole request-hours, then single groups. Only the last can rule a subset out. Units now have 26 random bits (16 before).

## My model's mistakes

| Symptom | Cause |
|---|---|
| 12 `partition` violations in the first 3 runs | I expected a refund in a breakdown column to move out of its sale's folded product. It moves out of the day cell. |
| 2 undecided cells, with 48 and 59 candidates | Refund candidates were not limited to the cell's day. |
| 2 undecided cells, with 65 and 101 | A run that never settled treated every version as forced. |
| 5 `day_close` violations | A closed day is withheld again if a later close cannot book its late sales. privacy.md says so. |
| `recorded` lacked a late sale after a replay | It is quarantined until the next release. gateway.md says so. |
| One run with no progress | My test of the external mode held a port that the local harness had also chosen. |

## Product bugs found

| | Check | Bug |
|---|---|---|
| 1 | `exactly_once` | A replacement gateway booked the refund of a day under 10 shoppers on the next day, with no `posted_late`. |
| 2 | `missing_sales` | An original that returned after its clone replaced the clone's acked sales of a closed day with its own (111 of 123 baskets), with no gap. |
| 3 | `progress` | A fenced gateway did not report the day of a small late upload. |
| 4 | `progress` | If a connection was reset before the first `progress` reply, the gateway began its backlog again at the next aggregator. No ack in 40 s. |
| 5 | `missing_sales` | On a restored backup, one new late upload counted as the replay and cleared the gap (60 of 100 baskets). |
| 6 | `answer` | With `--mirror-shards`, a node that gave up a shard reported new versions with frozen figures, for up to 6.6 s. 3 of 16 runs. |
| 7 | `exactly_once` | A restore booked excess refunds on the earliest of the days that it compared together, doubling that day's refunds paid. |
| 8 | `exactly_once` | A replay split the excess sales of two such days inconsistently: the first had 8 baskets too few, but about 10 baskets' units too many. Once in 1,355 faults. |

Bug 6 appeared in the first run after I added the flag to half of the nodes, a three-line change. Bug 7 showed a hole in the checker:
a day in `posted_late` was exempt from both bounds, so 2,094 faults passed with the bug present, and it was caught only when one such
day was briefly not flagged. Amounts move only forward (but for a settle's remainder), so I added a bound on the running total. On
`recheck`, that found the bug in all four saved histories that I tried, 2 to 14 times in each.

Runs of 125 faults reached only the first membership changes, so the default became 4 runs of 330, which reach all four kinds.

## Fixes to the restore

| Bug | Cause | Fix |
|---|---|---|
| 2, 5 | Any early arrival counted as a replay, and hours that a log shared with its clone counted as a match. | A replay must repeat the day's first logged sale. Until then only an exact match of the whole day passes. |
| 1 | The adopted cells do not say on which withheld day a refund was paid. | All candidate days become posted late. |
| 7 | Adopted refunds of joined days were counted on the last, and the excess was booked on the first. | Both use the last. |
| 8 | The difference between two disks' unrelated sales had more cents and baskets, and fewer units. It was released as an excess. | Before a replay, an excess needs every measure to be at least 0. |

Holding back every excess until a replay is confirmed would also have fixed bug 8. But a shuffled replay is never confirmed, and its sales would never count.

## Final runs

At commit 4db479f, with no violation and no undecided cell: 1,330 faults on seeds 1 to 4, whose slowest recovery from a double fault took 1.5 s.
On seven machines, 117 faults (86 power losses, with pauses and partitions) and 177 wrong clocks, with 406,326 answers checked.
The simulation passed 100,000 seeds at the same commit.
