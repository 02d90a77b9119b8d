# Importing till exports

**Problem.** Exports overlap, reuse receipt numbers and spell the same thing many ways, and a misread is a wrong total
that nobody notices.

**Counting once.** The importer keeps no state. It derives each id from lane, date and receipt number and leaves
deduplication to the gateway. Hashing the content into the id was the alternative: a receipt cut in two by a file
boundary would then count twice silently, where now it is a conflict. For the same reason one bad row rejects its whole
receipt, since a partial receipt would conflict with the corrected file.

**Guessing.** Date order and decimal separator are inferred only from a value that proves them; an unproven date order
stops the import. The void style of a CSV file is never inferred, since a flagged positive row can be Toast's voided item
or NCR's voided coupon.

**POSLog.** In the NCR sample the item's `ExtendedAmount` is 1.26 and the shopper paid 1.07. The discount is a
`LoyaltyReward` that appears twice, as detail and as summary, beside rewards that are not money. Summing items would
give 1.26 and summing monetary rewards 0.88. I read `type.go` and the start of `sample/POSLog.xml` in
github.com/kjbreil/poslog, which show `VoidFlag`, `weightItem` and a transaction that resumes a suspended one. Those
files do not cover every line kind, so the reader rejects a transaction whose lines do not explain its grand total.
Returns, post-voids, payment tokens and the rule that an untendered NCR transaction is suspended are tested only on files that I wrote.

**What real and varied files found.**

- I rejected ids with an exponent as rounded by a spreadsheet. The grocery sample has basket `4.0128e+10`, an exact
  value, and its reconciliation failed. Only Excel's capital `E` is rejected now.
- Of 162 respelled copies of the three formats and the mapping, one gave a different result without an error: a category name in
  decomposed Unicode fell under `unknown`. Bare carriage returns were rejected. Both are fixed.
- The dry run first predicted 66% of sales under their category by day at 85% identified. It had settled before the last day
  ended, so that day had no breakdown. With the day ended it gives 94%.

**Results.** The grocery sample (293 stores, 75,000 rows) and the POSLog sample went through 294 real gateways:
23,393,631 cents recorded, equal to a direct sum for every store. The 112 stores with 10 households released 23,043,091
cents, and the central totals equal theirs; the other stores withhold everything.

Dry run of two days at 3,000 baskets a day:

| Identified | Hour and category | Day and category | Hour |
|---|---|---|---|
| 10% | 0% | 55% | 88% |
| 30% | 7% | 85% | 98% |
| 85% | 36% | 94% | 99% |

A dry run of 1.28M CSV rows took 19.7 s and 630 MB. Reusing the previous row's parsed time and caching category lookups,
measured together, gave 9.6 s. The same sales as JSON Lines take 5.3 s. I stopped there: imports are not on the critical path.
