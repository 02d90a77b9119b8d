# Folding each category's first shoppers

## Problem

On realistic baskets no category of a chain's closed week was bounded within 2%, although 81% to 85% of sales were in rows that close to the
truth. The simulator's baskets had hidden this. A department's daily total minus its hourly cells is its sales in the thin hours, often of 1 to 9
shoppers. That weak cut spilled to the rest of store, which widens every bound, and one coupon there made them all null. And whether a popular
category had a daily column could depend on one basket, so the released keys could identify it.

## Decision

A category gets an hourly cell only once the day's folded parts hold `k` of its shoppers; a folded part of a split hour needs `k` shoppers in departments
that qualify likewise. The counts derive from the folded rows, which the snapshot already has, so its format is unchanged. Counting adopted cells
would be wrong: their lines are not in the table.

Measured in process, on lines sampled from The Complete Journey: 500 categories, 60% identified, and 4, 6 and 2 stores of 16,700, 3,000 and 800 baskets.
Ranges cover four seeds, each with coupons under their item and in a category of their own. No bound excluded the truth.

| | Before | After |
|---|---|---|
| Sales in categories bounded within 2% | 0% | 34.7% to 40.0% |
| Departments bounded within 2% | 0 to 2 | All, exactly |
| Runs in which every row has null bounds | 6 of 8 | 0 |
| Store-days with a rest of store, of 84 | 57 to 69 | 0 |
| Sales with a daily category | 97.5% to 97.6% | 97.9% to 98.0% |
| Sales with an hourly category | 63.0% to 63.4% | 62.3% to 62.7% |
| Sales with an hourly department | 99.0% | 98.1% to 98.2% |
| The same at 800 baskets, one seed | 78.5% | 73.2% |

Other costs: a first hour is one part, so the reserve can hold all of it, and refunds of its sales have no hour.

## Options

These figures are a design review's, from a prototype on the same workload, with two seeds.

| Option | Sales bounded | Verdict |
|---|---|---|
| This rule, without qualifying the hourly rest of store | 6%, 37% | That row can be a single department. 4 or 5 store-days kept a rest of store. |
| Qualifying folded parts by category | As chosen | Hourly departments fall to 93%, and to 35% at 800 baskets. |
| A weekly breakdown, deferral, a limit on negative parts or a marked rest of store, without this rule | 0% | The rest of store remains. |
| This rule, a weekly breakdown and a limit on negative parts | 84% to 86% | Not built yet; needs wire and query support. Certifying the weekly table alone leaks. |
| Those, and deferring a category until the week has folded `k` of its shoppers | 94% to 97% | Likewise. Daily categories at 800 baskets fall from 65% to 62%. |
| Marking a rest of store without spill as exclusive | | Alone, it splits 511 lone baskets into 3 outcomes. |
| Caps on hidden categories | 64% at best | A predicate on under `k` shoppers. |
| Allocating coupons over the basket (reasoned) | | Categories no longer equal the tills'. |
| Separate negative cells, or a separate spill part (reasoned) | | The harmful parts are under `k`, and rows are still removed. |

## The first hour of a trial

Someone who posts ten baskets and settles would see no category until the day's end. Six conformance scenarios failed.

- **Exempting by the catalog fails.** No catalog shows that a store folds nothing: `unknown` always exists, and any later hour can be thin.
- **Exempting an hour that folds nothing fails** (reasoned). It is the old rule: a later lone basket joins a reserve of one category, which gets a column only if the basket has nothing else.
- **Chosen: a final run in which the day folds nothing.** There is no hidden table then. It shows that the first hour's shoppers bought only the released
  categories, as any later hour without a folded cell does. One basket among those `k` or more can decide that bit; the only shopper of an hour cannot, since a thin hour
  ends the exemption whatever it holds. So does a thin hour of any other final day, which could be posted beside a single category.
  In nine orders of trading, settles and closes, all 511 lone baskets give the same keys.

## Also found

- The checker of the rank test failed at seed 1242 under the old rule too. It did not expect a return of an unsold category to wait for its whole sale.
- The storm benchmark's cache needed no change: its key hashes the folded templates' cells.
