# Bounds of a row, and what a comparison leaves out

**Problem.** A filtered row showed 0 for a store whose sales were folded, net sales had a false lower bound, a first part
day gave +668%, and shut stores were invisible. The rules also had to be sums, so that rollups can serve them.

## Bounds

| Option | Outcome |
|---|---|
| The earlier estimate: each missing own cell is as large as the other side's mean | Dropped. It was no bound, and had never been calibrated. |
| Add every folded cell that may contain the row | Chosen. It is additive, and true. |
| The same, without the store-days in which the category has a cell | Rejected: it is false for some rows. |

Ten simulated store-days at each size went through the real fold, with no late uploads, and were compared with their baskets.

| Baskets a day | Categories with a cell | Those that still lack sales | Outside the chosen bounds | Width over value |
|---|---|---|---|---|
| 1,000 | 2,049 | 0 | 0 of 5,000 | 2.2 |
| 3,000 | 3,140 | 0 | 0 of 5,000 | 1.8 |
| 16,700 | 4,336 | 24 | 0 of 5,000 | 0.55 |

So the true bound is wide, and a category with a cell is nearly always exact: 0.004% of such sales were hidden. But no
released cell says which 24 are not, and late uploads add more. A tight and true bound needs the gateway to promise that a
category in the breakdown has all of its lines. Until then, `own_cell_count` says how likely a row is to be whole.

## Comparisons

- Withheld sales no longer remove a day. Every store withholds a reserve until its day closes, so yesterday had no
  comparison before 06:00. An open day has no breakdown yet, so its pair uses none on either side.
- The first idea for total change was the plain sum of the earlier range. It brought back +668% and showed today as a
  slump. It now leaves out what is missing, on both sides, and keeps what is shut.
- Percent changes of ratios first used the rounded columns. At a return rate of 23 basis points, a true -2.1% read 0.0%.
