# Unverified days in answers

## Problem

Gateways now flag a day as unverified after a loss, a downtime, a first day or an import. Unlike the earlier caveats, this one is common:
a store that restarts weekly without `tills_retry` has 52 ranges a year, which is 1.25 million ranges in 24,000 stores. It also concerns
every query, where the earlier caveats concerned only those with bounds or returns.

## Options

| Option | Verdict |
|---|---|
| Another gap reason | The gap list has one entry for each store and range, so a year's reply would have 1.25 million. Programs also take any gap but a cleared one as a cause of `partial`. Not built. |
| Another kind in the list of caveats | Each query copied and sorted that list, and `HasUnlinkedReturns` read all of it. Not built. |
| A timeline of store bitmaps for each shard | Built. A lookup costs one bitmap for each day, however many ranges there are. It is built on first use, and shared until the shard's caveats change. |

The same timeline replaced the list of missing days, which was built and sorted for each query that needed it.
The sub-query format did not change for this, so a peer of the previous release passes the flags on.

`BenchmarkCoverage`, 24,000 stores, one run on 4 cores of a shared machine:

| Range | No unverified day | 52 in every store |
|---|---|---|
| 3 past days | 0.020 ms | 0.126 ms |
| Today | 0.085 ms | 0.163 ms |
| A year | 0.395 ms | 0.581 ms |

`BenchmarkPage -stores 24000 -days 9 -baskets-per-store 300`, mean of 200 pages, two runs each. It includes the lists of left-out stores and the test for missing days:

| Build | Quiet | While releases drain |
|---|---|---|
| The previous release | 43, 37 ms | 51, 50 ms |
| No unverified day | 34, 39 ms | 51, 53 ms |
| `-unverified-weeks 52` | 41, 39 ms | 68, 68 ms |
| The same, and statuses share an unchanged list of caveats | Not run | 63, 56 ms |

Each new snapshot had copied and compared its shard's 500 KB of caveats. Now only those of the stores that released are read.

## The reply

The stores are a bitmap, 3 KB at most, and always complete. The days are limited to 256 entries of whole stores, so a store without an
entry is visibly undated and no flag of truncation is needed. Joining each store's ranges into one would have named verified days, and
would still be 24,000 entries. Store health has the latest three ranges for the same reason. They are no `problem`, or nearly every store would have one.

The binary result refuses trailing bytes, so it needed version 3. Version 2 is still served: `is_exact` is right in it.

## Lost and unlinked returns

Both caveats claimed that sales, and refunds by return date, stayed exact after a restore. That is the inference that the gateway has given up,
so they are read as unverified. Stored days of earlier restores thereby lose `is_exact` for sales.

## Rankings

The first version passed every test, and had a fault that none showed: *Rising* and *Falling* order by a bound, nulls come last, and so an
unverified store that fell by 90% was behind the limit of 200 rows. A row without either bound is now ordered by its value.
