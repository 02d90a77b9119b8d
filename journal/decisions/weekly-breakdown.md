# A weekly breakdown, and where its cells live

## Problem

With [first shoppers](first-shoppers.md), categories with only 35% to 40% of a closed week's sales had bounds within 2% on baskets drawn from real lines, in a chain of 4, 6 and 2 stores of
16,700, 3,000 and 800 baskets. A small store folds a third of its sales every day, and each folded rest widens every category of its department. An exact cap on each rest's largest category
would have reached 64%. Only pooling across days can do better.

A prototype in the fold alone, with bounds computed by a test, gave 84% to 86% with a weekly table, and 94% to 97% with deferral as well. It had no cells, storage or queries.

## The cells

A week's table is true only of a sum over all seven days. It is not additive by day: a range needs it only if it holds both the first and the last day. So it needs a series of its own, whatever the encoding.

| Option | Why not, or why |
|---|---|
| Add it to the last day's breakdown, and subtract it where a week is cut | Every page with a cut week or a left-out store-day pays, and a missed subtraction is a wrong answer. |
| Cells with a span of 6 | A span already means "booked on its last day, and posted late" in storage, coverage and the gateway's balance. |
| Daily cells on reserved dates, one date for each week | No change in the sums, but retention, day ranges, backups and manifests would each need an exception. |
| A second set of columns in the sums | It doubles the dense live rows that every release updates. |
| A cache of its own, filled from storage | About 10 µs for each store-week (estimated), so 240 ms for a cold week at 24,000 stores, and a second copy of the classes and covers. |
| **Two more views on the week's first day, outside every slot set, and one more table in a base** | Chosen. Nothing that exists reads them, so forgetting them gives wider bounds and never a wrong one. |

None of the rejected options was built. The first day, and not the last, makes a cell self-describing if the chain changes its first weekday.

An aggregator derives each category's *excluded* folded sales from one day's cells. After a weekly table, that amount depends on seven days, which can lie in two bases. The gateway therefore sends the change,
in one cell for each category. It is a function of released cells. It also lets a category without a weekly column take the smaller of the weekly rest and its own days' rests, so a week is never wider than its days.

Until 0.6.0, queries used the table only if their range was whole weeks, because a year to date reads 52 tables for each of up to nine sides, and about 7% of the stores one by one.
That was the wrong trade: the preset of 364 days showed 505 for a category that had sold about 17,800. Now every whole week inside any range counts.
Categories under 90% of their true sales, from the real fold of synthetic grocery baskets over 378 days:

| Unaligned range | Six mixed stores, before and after | Four small stores |
|---|---|---|
| 7 days | 28%, 28% | 88%, 88% |
| 28 days | 28%, 14% | 88%, 73% |
| 91 days | 28%, 11% | 88%, 29% |
| 364 days | 28%, 9% | 88%, 25% |
| Whole weeks | 9% | 25% |

Giving each side of an offset that is no multiple of 7 its own weeks hardly helped. Splitting tables at months' ends improved small stores' months to 28%, but made the shared weeks worse, from 25% to 43%.

## Changes from the prototype

- The prototype let a weak cut spill lines to a weekly rest of store. That changes department sums, and it splits a category over two columns, which the proof in `weekly_table.go` does not allow.
  Now a category moves whole, or a row leaves.
- A category with an hourly cell is never deferred. Otherwise the day after a stock-out would lose the column of a category with hundreds of shoppers.
  Nor is one with 2k shoppers: a dashboard test showed a slow category that 50 shoppers bought on one day, and deferral hid that rise.
- An import's days are all closed, so the prototype would have released a table after each day, with one row and no use. A week now waits while its days arrive.
- Retractions were ignored. A retracted daily breakdown now takes its week's table with it.

## Wrong guesses

- The first rule used the table only if the range had ended, so an answer for explicit dates depended on the aggregator's clock. Then only a range of over six weeks did, and now none does.
- The fault checker's model read the third measure of a category's outgoing cell as baskets, and reported 13 wrong footfalls. The aggregators were right.

## Results

Without the core rows, the rank test fails at its 29th history. With them it passes 24,000, of which 4,572 have a weekly table; 485 of those have a restore, and 296 a retracted hourly cell.

`storesum bench categories`: 12 stores on real processes, with the [limit on negative parts](negative-limit.md).

| | Sales in categories bounded within 2% |
|---|---|
| The chain's single days | 42% to 46% |
| The week, without deferral (seed 300) | 78.5% |
| The week (seed 300) | 95.0% |
| The week, six new seeds, three with a coupon category | 92.9% to 95.1% |
| The same command on lines resampled from "The Complete Journey", two seeds | 94.3%, 94.9% |

Costs, on a loaded machine:

- Deferral lowers the share of sales with a daily category from 85.7% to 85.0% at 1,000 reference baskets.
- At 2,400 stores with synthetic weekly cells, a table of last week's categories with one comparison takes 1.1 ms of CPU, and 0.4 ms without those cells. Three weeks take 2.3 and 1.2 ms.
  Each of five sides reads its left-out stores again. [Running totals](columnar-path.md) have since removed that for the presets.
- Each close certifies a second graph, for the core rows. Its time was not measured.

## Open

- Refunds have no weekly table, and a returned basket is one total in the day cell. So a category's net sales stay loosely bounded, even where its sales are exact.
- A caveat of a daily rest still removes a week's bounds, even if the weekly table has resolved that rest.
