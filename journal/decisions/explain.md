# Explaining a change of sales

## Problem

In a model's trial as an analyst, a category with a planted price rise of 20% lost 38% of its units. The page had neither measure, and *Falling* ranked that loss 99th, because it ranks by percent. Only SQL found the cause.

## Decision

`/v1/explain` reads one batch of four ordinary queries: all baskets, and the total comparison by region, store and category. So it has one snapshot, the token's scope and the audit log without code of its own, and shows nothing that a query does not.

The options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Which change | The total comparison | Like for like leaves out shut stores, which are the usual regional loss. |
| Which level | Each category is split, and the parts are summed. | On the totals, penetration is always 1, and a shift toward expensive categories reads as a price rise. |
| Which formula | The logarithmic mean Divisia index: four logarithms, no cross term, no order | Changing one factor after another gives 24 answers. The Shapley value handles zeros, but its terms multiply one period's price by the other's baskets, and have no useful bound. |
| Cents | Round each part, and give the rest to the largest. | Giving it to a fixed part shows a cent of "price" where no price changed. |
| A category without a change | With a proven direction, it is ranked by the bound nearest to 0, and not split. Otherwise it is in the remainder. | Subtracting its sides would rank a category that was merely folded on more days. Omitting all would hide a stock-out. |
| Stores | All rows are read and ranked in the handler. | Two queries with a limit are smaller, but cannot tell the other stores' sum from what no store has. |
| Unit price | A ratio in `measures.Definitions`, one line | Dividing in the page gives no bounds, order or export. |

The panel requests nothing until it is opened. Units and unit price add columns to the totals' query, and no query.

## Measurements

`TestExplanation` plants both effects in random grocery baskets of 4 stores with 800 a day.

- A price rise of 25% in the third most popular category puts it first of 500, with price as its largest part.
- A loss of 30% of one region's baskets puts that region and its two stores first. Baskets has -102,672 of -114,611, which is 14.9% of the earlier week against the planted 15%.

Three aggregators and the client shared two cores of a loaded machine. `go test ./test/analyst -run xxx -bench Explanation -benchtime 30x`, and `-preset large`, give the last two rows.

| Stores | Interface | Median, ms | Slowest, ms |
|---|---|---|---|
| 12, the demo | curl; the command (mean of 20) | 2.5; 31 | 3.2 |
| 2,400 | Go client: yesterday; 7 days | 19; 16 | 54; 97 |
| 24,000 | The same | 89; 112 | 495; 154 |

The large chain was not profiled. The batch has a row for each store, and the reply a version for each, so look there first.

## Wrong guesses, and what remains

- The test first required 90% of the regional loss under baskets, and got 89.6%. The other region fell by 10,614 by chance, since basket sizes are random, and that is penetration. The test now compares the part with the planted loss.
- The parts have no bounds. Folding moves amounts between penetration and the unsplit part: the demo's latest 7 days, with an open day, had -22,131 and +10,902. They also name only 142 categories, against 365 in a whole week.
- Regions and stores have no parts of their own, which would need store by category. A click explains one of them instead.
