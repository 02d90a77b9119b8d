# Folding: state, rules and speed

[day-close.md](day-close.md) replaced the rules below that pool sales across days.

## Problem

A gateway has 30 MB and 10 µs per transaction for everything. Folding must keep its properties under late sales, returns,
voids and settles, and a return must find the cell of its sale for 30 days.

## State

- **Each run plans from the pending lines alone.** Pools and the reserve are not stored: a held part is lines that were not
  released. There is no second state to keep consistent through voids, catalog changes and restarts.
- **Routes are per hour and category, not per sale.** A cell key per sale line would be about 4.7 million entries at 16,700
  baskets a day. A run moves all pending lines of one hour and category together, so one 4-byte entry and the run's last
  sequence number locate them all. With 30 days of routes and a full day of folded lines, the Folder has 2.1 MB of heap and
  a snapshot of 838 kB that takes 5 ms to encode (`BenchmarkSnapshot`).

## Changes to the starting algorithm

| Rule | Reason |
|---|---|
| The reserve counts only shoppers with pending sales, and holds only a sales part | If returners count, a later forced release shows the sales of 1 or 2 shoppers. The property test shows it for either half of the rule. |
| The reserve comes from the latest day | Only that part lets the day's leftover stay within its day. |
| A linked return waits for the end of the day on which it arrived | By its own date, a late upload would leave alone in the next run. |
| Ended days pool oldest first, and a stale pool joins the nearest part | One pool over a sparse import would span all its days. |
| A retraction avoids the breakdown's sources | Otherwise one late sale and a settle can retract a whole day's breakdown. |
| Refunds by return day follow the partition | A day's total released by itself could include a refund that is withheld with its sale, and subtraction would show it. |
| A store's first `k` shoppers may be buyers and returners together, at a forced release only | Reconciliation promises a release from `k` shoppers in all. |

One gap has no fix within the POS API: a void must cancel an unreleased sale, even one that an earlier run counted as
pending. The rest can then be under `k` at a forced release. docs/concepts/privacy.md states it with the first disclosure.

## Testing

No decision depends on an amount, so a history can be replayed with line `i` worth `±2^i`, 88 lines at a time. The released
amounts then spell out each cell's lines, and the checks need nothing from inside the Folder.

The first 400 histories passed at once, so we planted 14 bugs. The tests caught 13: no reserve, a reserve that counts
returners, a reserve that is a returns part, a reserve always dropped at the day's end, a threshold of `k - 1`, shopper counts
that add, routes or breakdown rows not redirected after a retraction, a breakdown that outlives its source, returns that leave at once,
and three in the certifier. The survivor removed a guard that was dead code, and the guard is gone.

A run of 20,000 histories found one real bug, at seed 2997: refunds that waited only for the view by return day did not count
as pending, so 24 idle hours did not force them out. After the fix, 20,000 histories passed the property test, and 20,000 more
(16,007 with a breakdown) passed the rank test.

## Speed

`go test ./internal/tools/bench/privacybench -bench FoldDay`: a day's sales, hourly runs and breakdown, on one goroutine of a shared AMD
EPYC machine under varying load.

| Baskets a day | First version | Now |
|---|---|---|
| 16,700 | 154,000 to 158,000 transactions/s, 57 MB allocated | 252,000 to 268,000, 36 MB |
| 3,000 | 94,000 to 97,000 | 105,000 to 128,000 |
| 1,000 | 63,000 | 63,000 to 80,000 |

The first profile had slice growth at 16% and sorting each basket at 4%. The changes were a counting sort into one array, exact
capacities, an insertion sort per basket, and routes built without nested maps. They were measured together, not one by one.
Small stores gain little: most of their lines are folded, so the breakdown takes about half of their runs. Their whole day takes
12 to 29 ms, so we stopped there.
