# A fixed limit on negative parts

## Problem

Bounds assumed that every category in a folded sum is positive, and a store reported a caveat for any sum in which one was not. With grocery baskets, 55 of a chain's 500 weekly category rows
and 368 of its 3,500 daily ones had no bounds, in 12 stores. The caveat also showed the hour of a single coupon.

## Options

| Option | Result |
|---|---|
| Release each sum's negative total, rounded up to a power of 4 | It can be that of under k shoppers. Rejected. |
| Cells for the negative parts | The harmful parts are under k. |
| A limit of max(sum, $20) | The floor needs a count of the folded cells that may hold each category, which is one more measure in every sum, and it depends on the currency. |
| **A fixed share of the sum** | It is linear, so a query derives it from what it already has. Chosen. |

To choose the share, I folded simulated store-weeks (two in ten of 800 baskets, seven of 3,000, one of 16,700) and counted the sums whose negative parts exceed it:

| | Any negative part | 1/16 | 1/8 | 1/4 | 1/2 | 1 |
|---|---|---|---|---|---|---|
| Daily and weekly sums, 300 store-weeks | 68 | 3 | 0 | 0 | 0 | 0 |
| Hourly sums, the same | 3,843 | 135 | 43 | 10 | 4 | 1 |
| Hourly sums with a coupon category, 30 store-weeks | 2,060 | 595 | 419 | 267 | 177 | 99 |

With a coupon category, no daily or weekly sum had a negative part. The tail falls about threefold for each doubling. Extrapolated to 2,400 stores, a quarter gives about two caveats a week, and a half under one.
A half doubles the width of a bound, and the whole sum would triple it. I chose a half.

## Result

No daily or weekly row lacked bounds in eleven runs of 12 stores. The share of a week's sales that is bounded within 2% was 96.8% before (one seed), and 92.9% to 95.3% after (other seeds).

## What it broke

- A lower bound can be negative, so a percent change lost both bounds whenever its base was folded. A category that rose from folded to thousands no longer had a certain rise. A positive dividend now keeps its lower bound.
- A change without bounds is ranked by its value, a rule meant for open days. A screenshot of the demo showed uncertain categories at the top of *Falling*. The page now checks the change's amount, which still has bounds.
  The API still orders such rows by value.
- A voided basket hid behind its day's caveat, which ordinary coupons no longer set. So batches of linked refunds got the same limit, and refund bounds are wider too.
- Figures with "≥" under a product filter now have "≈".

## Open

A coupon beyond the limit still sets a caveat in its hour. With coupons in a category of their own, that happens almost once for each store-day, so a chain's hourly category bounds stay null.
