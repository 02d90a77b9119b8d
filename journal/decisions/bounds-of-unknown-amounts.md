# No bound for an unknown amount

## Problem

Bounds covered "released cells, not withheld or missing ones". Readers took them for bounds of the truth:

- An open day's change had an upper bound of -5,000 where the truth was +4,000, because an hour of nine shoppers was withheld.
- Returns showed 0.00 without a sign while 69 refunds waited, and a change of +247.6% showed as "≤ +199.9%".
- The heat map's export bounded ten unreceived hours by 474.74 each. One had sold over 5,245.
- A card showed a total change of -4.0% for a fall of 30.6%. The store that had released nothing was left out of the earlier side, and nothing named it.

## Rule

A side has bounds only if every store-day in it has arrived in full and is verified. The engine applies that once, in `hasUnknownAmounts`,
so the page, the exports and the API agree.

| Option | Verdict |
|---|---|
| Remove the signs in the page and the export | Two copies of the rule, and the API stays wrong. |
| Remove only the upper bound | It keeps "≥" on open days. But a withheld hour can be negative, with coupons, and a day in a gap can lack a void. |
| Keep the bounds of an open day's released hours | A withheld hour must look like an empty one, so the summary cannot say which those are. |
| Remove both | Chosen. |

The cost is real. A range that includes today has no category bounds, and its changes are gray. One store with a gap removes the bounds of the
chain's total for that range. Rows of other stores and days keep theirs, and so do comparisons that leave the day out.

Pending returns by sale date are the exception. They have no dates, some store always has one, and by sale date a return that is withheld for an hour
cannot be told from one that is made an hour later. Removing those bounds would remove all bounds of net sales for 30 days. The page only declines to print 0.

## Naming what a comparison leaves out

The page inferred it from the current side being less than the value, which misses a store with nothing on the current side. Inferring it from
coverage lists cannot work either: they lack the earlier days before a store's recording, and minor postings are listed but compared.
The pairs are bitmaps already, so the node that scans now reports the stores, at one OR for each day and word.

A first version listed every missing pair. It then needed the pairs of the whole range, 23 MB a shard for the longest one, and listed all stores for a
range that reaches into the future. Only pairs with sales on a side count now, on days that have begun.

## Tests

Several tests published cells with an empty summary, or for three of five stores, and expected bounds. One marked test of an open bug passed by
accident for that reason, and now selects its store. In the reference test nearly every chain had an incomplete store, so a third of its seeds now have only one.
