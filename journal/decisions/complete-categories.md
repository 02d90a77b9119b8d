# Complete categories

**Problem.** Milk's week was within 0.02% of the tills, yet its change was bounded from -26% to +33%: every folded sale of its department might
have been milk. For a closed week of 12 stores at 3,000 baskets a day, no category and no department was within 2%, and none had a certain direction.

## What the store says

| Option | Verdict |
|---|---|
| A flag for each category that is complete | Leaks. At a store whose popular categories have a cell in every busy hour, the missing flags are the basket of the one shopper at 06:00. Not built. |
| A flag for "within 2%" | It is a predicate on the amounts of under 10 shoppers. Not built. |
| Fold each category's first hour, so that it always has a column | It takes the first hour of every day from the analyst. Not built. |
| Complete means "has a column", and a weak cut demotes its whole categories | Built first, because it needs no flag. It leaks too: the columns that vanish are the categories of the 8 or 9 shoppers in the cut. It also demoted 578 lines for a cut of 14. |
| The same, but remove the cut's rows if they have fewer lines | One such store-day in 84 took the share of sales within 2% from 85% to 3%. |
| A mark on each folded column; a cut's lines go to the rest of store, which loses its mark | Built second. That bit is about under 10 shoppers: of 511 possible lone baskets in a contrived store, it separates 28 from 480. The other 3 differed already. |
| The same, but the rest of store is never marked (chosen) | Every rest of department is always marked, so marks hold no information. |

Dropping the bit changed no figure under [Result](#result), since those stores seldom have a rest of store. A store with one department under 10 shoppers
always has one. With the least popular category in a department of its own, 4 stores and 2 days, the share of sales within 2% is 88% with the bit
and 11% without. An operator can merge such a department.

The rank test passes on 4,000 histories with each bound and each complete category's true total added. It could not have found the leaks above,
since it assumes that the observer knows which line is in which cell. `TestBreakdownDoesNotListALoneBasket` covers that kind.

## Departments, and late postings

In-process figures for 84 store-days of equal stores, measured while the rest of store could be marked:

| Baskets a day | Small remainder goes to | Sales with a category | In exact categories | Within 2% | In departments within 2% |
|---|---|---|---|---|---|
| 3,000 | The rest of store, as before | 95.2% | 87% | 89% | 0% |
| 3,000 | Its department's smallest category (chosen) | 94.8% | 87% | 88% | 100% |
| 16,700 | The rest of store | 99.5% | 95% | 99% | 49% |
| 16,700 | The category with the fewest folded lines | 99.2% | 63% | 97% | 100% |
| 16,700 | The one with the fewest lines in all (chosen) | 99.2% | 93% | 98% | 100% |
| 1,000 | Chosen | 85.9% | 69% | 73% | 100% |
| 300 | Chosen | 52.9% | 18% | 18% | 43% |

A remainder that has only lines of the day cell still goes to the rest of store, or the rests of department would list a late basket's departments.

Posted sales used to lose their categories. With one basket in 10,000 that late, that cut a day of two stores from 92% within 2% to 14%, so they now keep them.

## How it reaches a query

A count of complete store-days would be all or nothing: one open day or one old gateway brings the whole width back. So the aggregator derives an amount
for each category and store-day, the folded sales that are not its own, and subtracts it from the bound. It is additive, and 0 is always safe, so older
gateways, stored days and peers need no case of their own. The mark is the column's sales in the unused `baskets` field: a flag of 1 would not survive
the differences between layers, and the previous release refuses a new view or footfall there.

Units would need a second amount, for which the sums have no free measure. They are exact only where sales are.

## Result

`go test ./test/upgrade -run Bounds -v -bounds-stores 12 -bounds-days 7 -bounds-very-late-share SHARE`, real processes, stores of unequal size:

| | Categories: sales within 2% | Exact | Certain direction | Departments: within 2% | Certain direction |
|---|---|---|---|---|---|
| Before | 0% | 0% | 0 of 500 | 0% | 0 of 23 |
| After, share 0 | 82.5% | 0% | 123 | 100% | 23 |
| After, share 0.0002 | 82.6% | 81.2% | 131 | 100% | 23 |
| Share 0, with a 13th store on the previous release | 11.7% | 0% | 3 | 100% | 21 |

A moved category gets a new rest product in both departments. When it joined the old rest of its new department, stored sums gave it a bound of
100 to 150 where rebuilt ones gave 100 to 100.

Of the simulated store-days, 1 to 5 in 100 leave a folded sum unmarked, mostly after a weak cut. One is enough to make a week inexact by a few lines. So a large chain's figures are narrow but seldom
exact, which is why the page drops the sign at 2%.

`BenchmarkPage/pages` at 480 stores and 60 days, in five simultaneous pairs on a loaded machine, changed by -15% to +15%, +2% on average. Two earlier runs
in turn were 13% and 17% slower. The sums grew from 625 to 686 MB, and the cells by 0.4%.
