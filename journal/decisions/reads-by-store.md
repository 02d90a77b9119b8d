# Reads by store: live lists, spans and the build

## Problem

Queries by store took 1.3 ms of a page's 3.4 ms of scan in a drain, for 6,000 stores. Q6 took 570 ms, which at one a second and 24,000 stores is over two cores.

Figures are from one core of a loaded machine, on the chain of [prepared sums](prepared-sums.md). Each page of one storm was split into its heat map, its top 200
and the rest, under profiler labels, with both builds running at once. Differences under 10% are noise.

## Rankings

| Change | Result | Verdict |
|---|---|---|
| Live rows as flat 32-byte entries by column and by store; one heap of keys for the node; full pages decoded straight into the keys. These were measured only together. | Scan in µs a page: heat map 489 to 355, top 200 683 to 521, orders by change 135 to 109 | Kept |
| In that version, each list behind an atomic pointer | 47 µs a release: two dependent misses for each column, and seven reallocations of the store's list. The write path was 18% slower than with encoded rows. | Replaced by one array of slice headers, and one immutable row for each release |
| Decode only the listed products of a day's deltas; no record cache for the lanes of stores | They were 80 and 56 of the heat map's 327 µs | Kept; not measured alone |
| Flat running totals, 64 bytes for each store, bound and source | *Estimated* 340 MB a node for all products alone, and 700 MB by department | Not built |

We expected the bases' pages to be the cost. They are not: a column of 500 stores is about 5 kB of consecutive pages, against 4 kB for one flat measure.
What remains is 9 to 14 reads for each shard with a candidate, each with its own chain of cache misses. A record of all sides for each store would remove those, but not for categories.

### Orders by a change or a bound

The value of a store's own cells limits its row: folding and doubts can only make it null, and a lower bound is at most the value. So the scan reads the
best stores by that value, gives each the worst key that any doubt could, and then reads every store that can still precede the last of them. It needs no doubts, and at most two rounds.
A sparse category has wide bounds, and still reads most stores.

Not done: total changes need a new field in the sub-query, because 0.4.0 rejects them in `Top`. Shares are rounded to basis points before ties follow the names, which needs the chain's total.

## Q6

| Option | Result | Verdict |
|---|---|---|
| A block for each store and 8 days, tasks of whole periods, and cells instead of a detail day's pages for many stores | 526 to 592 ms before, 127 to 183 after. The files grow from 3.2 to 3.6 GB, and spans are a tenth of a build. | Kept |
| Spans of 16 or 4 days | *Estimated* 10 and 9.5 blocks for 30 days, against 7.75 | Not built |
| Pages by store for each product and hour | *Estimated* 1.5 ms a shard-day, against 1.6 from cells | Not built |
| Flat lists of each store-day's cells | *Estimated* 3 times faster on sparse data and no gain on dense data, for a second copy of the cells | Not built |

The vector kernel was only 26% of Q6. Each task of one day also cleared, scattered and added a vector of 49 slots by 640 columns. Now the kernel is 28%, and the copy before the checksum 21%.
A store with a live change inside a span is read day by day until the next base.

## The build

Encoding pages from their lanes that are not empty, and merging the period's rows in place, took 2,000 stores and 64 days from 23.6 to 21.3 s, with files of the same size.
We had estimated 1.65 times. The profile is flat and follows cache misses: 39% sums cells, 29% encodes tables, 11% builds spans and 9% writes. So it only pays for the spans.
Smaller files, and a cache order that leaves old days' tables on the disk, were not tried.
