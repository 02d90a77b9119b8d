# The signed balance, and its property test

The gateway used to decide after a restore which transactions it had already sent. Now it keeps adopted cells, compares them with its log, and posts the difference.
`test/recovery` checks that rule on the real engine, with an in-memory disk and a manual clock, against an oracle that shares no code with it.
One person wrote both, so a misreading of the rule could be in both. [A second reading](signed-balance-review.md) is the independent check.

```
go test ./test/recovery -run Random -first-seed 200000 -seed-count 10000
go test ./test/recovery -run Random -first-seed 209884 -seed-count 1 -shrink -print-history
```

## Can it fail?

- The previous release agreed with the oracle on 1,500 fault-free histories with same-day voids. With faults, it violated an early version of the test in 81 of 1,000:
  60 kept a flag after a whole replay, 14 flagged a day without a fault, and 7 had a wrong amount.
- Seven planted mutations were all caught. Of 100 seeds, these failed: unsigned corrections 12, adopted flags dropped 6, postings ignored 59, unknown originals ignored 8,
  any pending sale cancelled 58, a correction posted on its own day 19, the horizon an hour early 9.

## Counterexamples

The first 10,000 new seeds gave 12 violations: 10 were fixed in the engine, one was the test's error, and one (103873) was fixed later. With those of development:

| History | Rule now |
|---|---|
| The copy of a return whose sale was deleted counted never, or twice with the archived sums. | It counts once, in the archived sums of the sale's day. |
| A void that awaited its original was evicted, or lost at an adoption. | Its amount and its dependence outlast both. |
| A day was deleted with a flag, and an earlier day was then corrected. | Such a day blocks the corrections of earlier days. |
| A rebuild before any version left days exact. | It flags every day since the log began. |
| A correction of recorded transactions waited for shoppers in an unflagged day. | That day is a gap. |
| `refund_cents` on a replay's first days included returns of earlier sales. | It is not compared there. |
| The void of a replayed return undid the lost disk's link. | It undoes the new link. |
| A rejected void of a return, or a refund of a rejected sale, left a day exact. | Both flag the days that they would change. |
| Log damage left links to lost records. | Every link is derived again. |
| The void of a return whose sale is voided and deleted changed the net amount. | It is rejected, `too_old`. |

A second 10,000 seeds (200000 to 209999, 245 seconds on 4 cores, 11.4 million transactions) gave 5 violations. Two are open. `counterexamples_test.go` runs them all.

| Seed | Cause | Rule now |
|---|---|---|
| 201893 | A replayed return of day 3 was deleted before its sale of day 2 was replayed. Day 3 had no flag, so day 2 counted as known, and lost the refund. | A deleted day with a balance of refunds by sale date blocks earlier days too. |
| 206890, 209012 | While the voided owner of an id was absent from the log, an earlier conflict inherited its void, and kept it after the owner's replay. | The owner can take a void over, as a conflict can. |
| 103873 | A resubmitted void named `t4-b`, and a replay in the other order gave that id to the other sale. | A resubmitted void means the latest original before it, whichever has the suffix. |

With these rules, 2,598 of the seeds 300000 to 302599 pass. The other two, 300306 and 301464, have an extra flag, and have it without these rules too.
The `too_old` rejections of 201893 were a wrong guess at its cause: they only follow from the deletion. `-shrink` reduces 209012 to an unrelated `BEFORE_RECORDING` flag.

A third 10,000 seeds (from 400000) gave 5 violations.

| Seed | Cause | Rule now |
|---|---|---|
| 408707 | The void of a sale refunds what its returns leave. So the rejected void of an exchange would have raised the refund of a void on a third day, which had no flag. | A rejected void or return also lists the days of its sale's voids. The case of the return was found by symmetry. |
| 200445, 300306 | `markFirstLiveDay` caused no checkpoint if its day was marked already. A power loss then flagged the next day as the first live one. | It always causes one. |

The seeds 403484, 403690, 408252 and 409222 pass with these two rules and the marks of reversible days; which of the three ends each was not traced.

## Wrong guesses in the test

An exhaustive subset sum for "no sale counts twice" ran for 10 minutes; it is now exact up to 10 terms, and a bound above that.
The two refund bases differ correctly while a return is pending. The shopper check uses an upper bound, so it can miss a change with too few shoppers.

## Open

- A fourth 10,000 seeds (from 500000) gave 3 violations. In 502459 the test was wrong: the day that it did not allow was the sale's day of a rejected void's return.
- Seed 509233: the tills send only a count, which omits an offline lane. The replay lacks two sales, that lane then uploads two, and the count agrees. The gateway's input equals that of
  a whole replay with a true count, so no rule can flag it. Amounts beside the count make it unlikely, and lane cursors exclude it.
- Seed 504176: an old disk keeps the void of the conflict `t96-b`, whose sale is deleted. A shuffled replay makes the other sale the conflict, and its resubmission with the same suffix is refused. The day stays a gap.
- Seed 301464: both checkpoints are lost, and with them the knowledge that retention has deleted part of day 1. That day is then a gap. The cause is from reading the reduced history.
- Seed 209884: a disk of day 2, restored on day 11, has a return of day 1 without its void of day 4. The balance of refunds paid
  is then +200 cents, as for a refund that the cells lack. So day 1, which was right, gets that refund again until the replay. It is flagged, and the seed passes
  only because day 1 may now be unverified for its refunds.
- Of 632 data directories that the previous release wrote in mid-quarantine, 626 end exact after a whole replay; six of those are fixtures.
  Five end with `CONTROL_TOTAL_MISMATCH`, and one with a wrong refund. Their causes are not traced.
- A load script on real processes passes on five of six seeds, where the previous release passed on one. The sixth has one wrong comparison of a closed store, not traced.
- The histories have no damaged day file and no stale central copy.

Those seeds have since been [resolved](takeover-flags.md), and so have [the six directories](quarantine-migration.md). The ranges from 800000 and 810000 each had one extra flag and no wrong amount; those from 820000 and 830000 had no violation.
The load script passes on all six seeds with two changes to its checker: it reads the signed catalog, and lets a comparison omit a day with an unallocated replay.
