# Daily breakdown: what to give up when a cut is too small

## Problem

The breakdown must keep 99% of sales under their own category at 16,700 baskets a day and 94% at 3,000, while every cut
of the hidden table has `k` shoppers. The certifier (shopper-disjoint paths to a certified set) says whether a table is
safe. The open question was how to repair one that is not.

All figures: `storesum bench privacy`, seed 1, 10 days, 85% identified. The bound counts every category whose folded lines
have 10 shoppers in the day, and ignores cuts.

| Rule for a rest-of-department column under `k` | 16,700 | 3,000 | 1,000 |
|---|---|---|---|
| Bound | 99.47% | 95.30% | 86.45% |
| A. It takes in the department's smallest category | 99.19% | 94.78% | 86.09% |
| B. It merges into the rest of store | 99.46% | 95.29% | 86.41% |
| C. B if the rest of store then has `k`, otherwise A (chosen) | 99.46% | 95.29% | 86.33% |

A came first, because it never moves a line out of a department that its hourly cell already names. We guessed that few
departments would need it. It cost 0.27 and 0.51 points, which at 16,700 baskets is more than half of the margin to the
target. B loses almost nothing on a large assortment. On a small one the rest of store is itself under `k` and takes in a
whole category, which then loses its department too. C covers both. Its price is that a department's daily figure can lack
the lines of fewer than `k` shoppers that its hourly rows have; they show in the null row.

Seeds 2 and 3 with C: 99.43% and 99.48%; 95.15% and 95.20%; 86.26% and 85.87%.

| Identified baskets | 16,700 | 3,000 | 1,000 |
|---|---|---|---|
| 30%: hourly, daily | 61.8%, 97.8% | 7.4%, 85.9% | 0.1%, 58.3% |
| 10%: hourly, daily | 20.9%, 91.8% | 0.1%, 59.5% | 0.0%, 16.8% |

Rule C was later replaced; see [complete-categories.md](complete-categories.md).

## Other choices

None of these was measured by itself.

- **Move the crossing lines, not their rows.** The starting design left out every row that crosses a weak cut. Such a row is
  often an hour's whole rest of store, while the cut is a few lines. The proof needs only that each line is in one row and
  one column, so those lines move to a coarser column instead. Rows are dropped only when no line can move.
- **Rows are released parts, not cells.** An observer sees each increment of a cell.
- **One-day span parts are rows too.** Otherwise a store whose hours all pool would have no categories at all.
- **One breakdown a day.** A second table over later parts would be safe, since it shares no line with the first, but later
  sales are meant to stay where the hourly cells put them. So an import must fold each day in one run.

## Check

A rank test over all versions of small random tables (`cuts_test.go`) shares no code with the certifier. It failed within
the first three seeds for each planted bug: no certifier (thresholds on rows and columns only), `k - 1` paths, and paths that
are shopper-disjoint in their first edge only.
