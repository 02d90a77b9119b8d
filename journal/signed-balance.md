# The signed balance, and its property test

The gateway used to decide after a restore which transactions it had already sent. Now it keeps adopted cells, compares them with its log, and posts the difference.
`test/recovery` checks that rule on the real engine, with an in-memory disk and a manual clock, against an oracle that shares no code with it.
One person wrote both, so a misreading of the rule could be in both. [A second reading](signed-balance-review.md) is the independent check.

```
go test ./test/recovery -run Random -first-seed 200000 -seed-count 10000
go test ./test/recovery -run Random -first-seed 103873 -seed-count 1 -shrink -print-history
```

## Can it fail?

- The previous release agreed with the oracle on 1,500 fault-free histories with same-day voids. With faults, it violated an early version of the test in 81 of 1,000:
  60 kept a flag after a whole replay, 14 flagged a day without a fault, and 7 had a wrong amount.
- Seven planted mutations were all caught. Of 100 seeds, these failed: unsigned corrections 12, adopted flags dropped 6, postings ignored 59, unknown originals ignored 8,
  any pending sale cancelled 58, a correction posted on its own day 19, the horizon an hour early 9.

## Counterexamples

The first 10,000 new seeds gave 12 violations: 10 were fixed in the engine, one was the test's error, and one is open. With those of development:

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

## Wrong guesses in the test

An exhaustive subset sum for "no sale counts twice" ran for 10 minutes; it is now exact up to 10 terms, and a bound above that.
The two refund bases differ correctly while a return is pending. The shopper check uses an upper bound, so it can miss a change with too few shoppers.

## Open

- A second 10,000 seeds (200000 to 209999, 245 seconds on 4 cores, 11.4 million transactions) gave 5 violations, none fixed. Two are wrong amounts in unflagged days:
  201893 (a replay that is partly `too_old` moves a refund from day 2 to day 0), and 206890 (a voided conflict, log damage, and a replay in another order).
  In 209012 a whole replay leaves flags. In 200445 and 209884 a day is `unverified` that the oracle considers unaffected.
- Seed 103873 (`TestVoidOfADeletedConflictSurvivesAReplayInAnotherOrder`): two sales share an id, the second is voided, both are deleted, and a replay sends them in the other order.
- Of 632 data directories that the previous release wrote in mid-quarantine, 626 end exact after a whole replay; six of those are fixtures.
  Five end with `CONTROL_TOTAL_MISMATCH`, and one with a wrong refund. Their causes are not traced.
- A load script on real processes passes on five of six seeds, where the previous release passed on one. The sixth has one wrong comparison of a closed store, not traced.
- The histories have no damaged day file and no stale central copy.
