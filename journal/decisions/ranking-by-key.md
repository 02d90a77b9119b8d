# Ranking stores by their sort key

Every page ranks its stores for the heat map, and 42% also list the top 200. Both filled a record with every side for each store, and then evaluated each row.
That was 36% of a scan, and most of the building of rows. [Prepared sums](prepared-sums.md) gives the benchmark.

The scan now has three steps: the key of every store, all sums of the candidates, and the sums of all stores together, from which the candidates are subtracted.
The table then equals a pruned one, so neither the sub-query's format nor the building of rows changed.

| Two runs side by side, in ms | Before | After |
|---|---|---|
| Page, mean | 5.2, 4.3 | 4.1, 3.5 |
| Page, p99 | 22.7, 17.5 | 12.8, 12.7 |
| Drain, mean | 6.4, 5.7 | 5.7, 5.0 |

- A store without the key's sums has no row, a null or a zero, which only its doubts decide. It is a candidate if a zero would be.
- At first every tie with the last row was a candidate. Ratios that are null for all stores, such as a department's average basket, then read the whole chain. Ties now follow the stores' order.
- Changes, shares and bounds, 3.5% of the pages, still read every store: their order depends on each store's doubts.

## The early scan

A scan that overlaps the barrier used to subtract the shards that changed meanwhile. Ranked tables are not linear in their shards, so it now counts only if no shard has changed,
and does not start within 15 ms of a change. We did not measure that alone. An earlier experiment without any early scan had lowered the barrier's p99 in a storm from 41 to 32 ms, with two other changes.
