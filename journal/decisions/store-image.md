# The store image, and rankings by exact keys

[The manual](../../docs/internals/image.md) describes both.

## Problem

Every page has a ranking of stores and their heat map, so with [cohorts' sums](../../docs/internals/sums.md#cohorts) alone every page still needed an owner of each group.
Rankings were also 18% of a page's CPU. In 4.5% of them over 500 stores were candidates, which gave 73% of the records.

In the preset mix, 61% of the pages have no product filter. Each page's heat map and its ranking of 20 are of one day. 44% also list 200 stores, two thirds of them with a comparison.

## The image

| Question | Options | Choice |
|---|---|---|
| What a frame carries | Each store's day states, as the sealer derives them; or its summary | The summary. States depend on the catalog and on the chain's time, and both change without a cut. The reader derives them, at about 10 µs for each release, so no edit invalidates the image. |
| Pairing | Merge one store's runs of states at two offsets; or the owners' bitmaps | The bitmaps, built by the owners' code from a snapshot without cells. Runs would have repeated the rules of pairs, counts and left-out stores, and by our estimate take 5 ms for all stores. |
| Views of earlier cuts | Copy changed columns; keep a log that reads add; or change in place, and let older views subtract | In place. Late returns touch every day of the correction window in every frame, so copies would take an estimated 140 to 350 MB a storm. A log slows every read of refunds. |
| Totals | 8 bytes a value; or totals that restart every 16 days, in as few bytes as a column needs | The second: 51 kB a store at 800 days, against about 24. A late return then changes about 10 values, and not one for each later day. |
| Hours | Columns by slot; or a row for each store-day | Rows. A comparison of 200 stores would take an estimated 10,000 cache misses in columns. |
| Which hours | All, at 200 kB a store; those that queries have asked for; or those of the presets | The presets', and for a store that has stopped within a day, those of that day's pairs. Every untidy chain has such stores. |
| A store becomes available again | Send its history in the frame; or load the shard again | Load again. It is rare, and a shard took about 0.1 s with 40 days. |

`BenchmarkImage`, 24,000 stores and 800 days, on one core of a loaded machine:

| Memory | Sales of every store, for a day; a year | Heat map | A storm with 20 late returns in each release |
|---|---|---|---|
| 34 kB a store, without summaries and cached pairs | 24; 43 µs | 5 µs | 290 ms, and 38 MB in 400 allocations |

No new assembly was needed: the columns use the pages' AVX2 kernel.

## Rankings

The old scan bounded each key without the row's doubts, and read every store in full that the bounds could not exclude. The new one evaluates those stores' keys with the real evaluator and the real doubts,
from a plan with only the key's sides and measures. That has no rule of its own, and serves total changes and any other column too.

`BenchmarkPage`, one process, 24,000 stores and 20 days, 6,000 pages, one run each on a loaded machine. Figures are CPU ms for each page, from profiles. The second column also has the cuts and the readers' cohorts.

| | Before | After |
|---|---|---|
| Rankings | 1.43 | 0.39 on the image, 0.58 on the owner |
| Left-out stores | 0.15 | 0.01 |
| All scans | 2.93 | 1.57 |
| The page: mean; p99 | 5.1; 36 | 2.8; 16 |
| Pages that need an owner | 100% | 45% |

At 12,000 stores and 40 days, the last figure was 45% both idle and in a drain. Under `--mix explore` it is 93%: custom days have no hours, and custom offsets no cohorts.

| Step, at 12,000 stores and 40 days | Its own measure |
|---|---|
| The image, with keys bounded without doubts | An order by a bound of a department's change left 5,000 to 12,000 candidates on average, and took 15 to 47 ms. |
| Exact keys, in growing batches | 200 or 201 candidates, and 8 to 18 ms. Without products, `-sales_cents_change_bp_low` fell from 12.6 to 5.6 ms. |
| A chain-wide index of left-out stores, which follows the cuts | 146 µs a page, then 35 in a drain |
| Ranks looked up only for the stores that remain; unfinished pairs read by group | No gain above the noise for plain orders. The keys of a change fell from 4.1 to 3.3 ms. |
| The total from the cohorts; shares ranked on the image; null keys for the stores without sums of an uncompared ranking | Not timed alone |
| Prefetching a key's columns | None, so it was removed |

## Wrong guesses

- **A ranking of 24,000 stores would take under 100 µs.** It does when it is repeated: about 80 µs for the top 20 by sales, and 200 by average basket (`BenchmarkRanking`, from profiles). Between other pages it takes three to four times as long, since nearly every line misses the cache.
- **The best `limit` stores by their earliest keys would give a cutoff.** If one of them could be null, there was none, and all 12,000 were evaluated.
- **The shard's median store would do as the time.** In a backlog, whole shards were a week behind, and dropped the hours that the chain's pages then asked for.
- **An unfinished day needs the hours of every preset's offset.** Some offsets belong only to past ranges, so each store that began a day caused a load: 100 a second over six nodes through a Monday's storm. Now a new day takes one for each shard.
- **An unavailable store's rows can load as empty.** A view of an earlier cut, in which it was available, then read them. The differential test found that in 11 of 300 seeds.

Nine bugs were planted. Four survived the first tests, and each now has a test of its own.

## Not built

| Option | Why not |
|---|---|
| Owners return only keys, and the winners' rows follow in the second round | Each group now reads `limit` rows. With two groups, reading them once would save an estimated 0.17 ms a page, less a table of keys and a list of stores for each query. It gains more with more groups, and is the next step there. |
| Owners' running totals by store and product | About 100 kB a store. A compared row of a category now costs 15 µs, in about 60 pages of the base. |
| Deleting `Table.PruneRecords` | It still shortens the replies to top rows by store and another dimension. |
| A share under a product filter by key | An owner lacks the total. That is 0.2% of the pages, and each reads every store. |

An order by a share compares whole basis points, so in a large chain nearly all stores tie and follow their ids. That is unchanged.
