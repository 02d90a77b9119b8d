# Long queries and extracts

## Problem

At 24,000 stores, Q6 (60% of the stores, category by hour of day, 30 days) costs about 1.1 s of CPU time, and the storm hour sends one a second.
Large extracts share its bulk permits.

## Method

`BenchmarkQuery` with `-cpu 1 -stores 6000 -stores-per-shard 500 -days 30 -returns 2 -baskets-per-store 1667`, on a loaded machine.
Each figure is the mean of 8 queries in ms. Differences under 10% are noise.

## Options

The last three were each compared with a build that has the first.

| Change | Query | Before | After | Verdict |
|---|---|---|---|---|
| Read by row when each store's lane is a cache line or wider, unless that takes twice the pages | Store by category, 1.6 million rows | 244, 239 | 203, 217 | Kept |
| | A fifth of the categories, by store | 29, 23 | 17, 28 | Noise |
| Prefetch the first 1,536 bytes of the next store's block | Q6 | 435, 479, 442 | 410, 443, 431 | Dropped |
| List rows without a branch on empty categories | Store by category | 195, 205, 187 | 207, 197, 190 | Dropped |
| Add a lane to its record one measure at a time | Store by category | 192, 176, 218 | 197, 189, 172 | Dropped |
| | Store by hour | 167, 179, 176 | 170, 177, 167 | |

The choice of layout counted only pages. But a page by column holds 64 stores, and under `ByStore` each of its values goes to another cache line of the vector.
A second comparison, with both builds running at once, gave 473, 265, 251 against 448, 243, 217 for store by category, and 52, 31, 48 against 30, 19, 21 for a fifth of the categories.
Pages lost nothing: 5.0, 4.5 against 4.3, 4.1 for presets, and 9.2, 7.3 against 7.8, 7.6 for custom views.

The prefetch cut the copying of pages from 1.55 to 0.87 s of the profile. It reads each directory entry twice, and the whole query gained only 5%, which is within the noise.
We guessed that mispredicted branches and reloaded slice headers made listing and adding slow. Both guesses were wrong.

## Roofline and what remains

- **Extracts.** A row of store by category costs about 120 ns and has 32 bytes, which take 2 ns at 13.8 GB/s. The profile is flat: adding to records, copying accumulators, decoding sparse pages and listing rows.
  Each is a separate pass over a table that exceeds the cache. Building each shard's rows directly from its vector would remove most passes. It was not tried.
- **Q6** reads the cells of the 40% of the stores that it leaves out, because single stores have no sums of products by hour. That is about 3.4 µs a store-day, of which the vector kernel takes 1.3.
  So tuning the rest can gain at most 2.6 times. More needs sums by store and hour of day for each period, which cost disk and memory.

## One-store pages

A one-store page lists the store's siblings in its location board, which ignores the store filter on purpose. The page therefore reads the chain, and any store's release changes its tag.
Requesting that board as a batch of its own, only while it is visible, would let most polls end with 304. The board would then no longer share the page's store versions.
The dashboard is unchanged, because the benchmark's mixes are its requests and must stay comparable.
