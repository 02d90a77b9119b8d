# The change feed

No SQL tool could use storesum, and finding one changed row took a full export. Only the chosen options were built; the others' figures in this table are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| Cursor | For each store: version, two digests and the last 32 runs of coverage | A change log needs history that replicas share. Versions alone miss time, edits and restores. All runs: about 360 kB a year at 2,400 stores with weekly restarts. |
| New epoch | Trust day versions within one block of versions | Digests after every restart would resend the correction window whenever a return coincides. |
| Coverage | Bisect ranges with the query engine's own function | A second definition would drift. |
| Tables | Views on narrow rows | With departments and flags in each row, a moved category or a day's close rewrites millions. |
| PostgreSQL update | Rewrite only the parts, of up to 64 rows, whose hash differs | Rewriting whole store-days: one release sent 1.29 million rows for 100 stores. |
| Parquet | A log of batches with compaction | Files by day: a page is by store, so it would write hundreds of tiny files. |

`go test ./test/feed` compares both destinations with `/v1/query`. It found that a week which starts before the first row was called complete.

## Speed

The first figures were for 100 stores and 3 days on 4 busy cores: 397,000 rows/s into PostgreSQL in 86 MB, and 2.0 s for a release. They flattered the release. Its 20 returns a store fall on the last 30 days, so with a whole correction window it sends 15 store-days a store, not 4: 132 million rows at 2,400 stores.

With `-days 31 -baskets 16700` on 3 shared cores, one run each:

| PostgreSQL storage | Stores | First load, rows/s | Bytes a row | Release |
|---|---|---|---|---|
| A tuple for each row | 40 | 460,000 | 110 | 1.8 s |
| A tuple of arrays for each part (chosen) | 40 | 1,004,000, on a busier machine | 49 | 1.5 s |
| | 200 | 1,426,000 and 1,605,000 | 48 | 4.0 and 3.1 s |

The server's profile was flat: index descent, COPY parsing and WAL records, all by the tuple. So fewer tuples was the only large gain on one connection. Several connections, with commits in page order, were not built: they would use more of the warehouse's cores for the same bytes, and two feeds could deadlock across the commit order.

Arrays could have cost the analysts, so the view was chosen by their queries. These are ms for sales by department over 4.6 million synthetic rows, in PostgreSQL 15 with only the feed's indexes:

| View | All rows | One store | One day | One category |
|---|---|---|---|---|
| Plain tuples | 821 | 294 | 270 | 301 |
| `unnest` of each array in the select list | 1,005 | 509 | 502 | 513 |
| `unnest` of all arrays in `FROM` | 1,458 | 114 | 142 | 1,302 |
| Subscripts from `generate_series` | 649 | 41 | 67 | 244 |
| Subscripts from `unnest(category_key) WITH ORDINALITY` (chosen) | 385 | 28 | 39 | 301 |

The two obvious forms were the slowest, since they expand arrays that the query does not name. The cost that remains: a user cannot index a category, and the planner assumes 10 rows a tuple.

At 200 stores a release then took, in CPU time, 0.8 s to read and encode, 0.56 s to decode, 0.26 s to hash and write, and 0.7 s in PostgreSQL. The first two are serial, because the next request needs the cursor, so they bound the release. Decoding on a third goroutine is the next step, and would hold one more page in memory.

[The manual](../../docs/analysts/sql.md#speed) has the figures at 2,400 stores. In the first run there, page p99 rose from 9.58 to 11.58 ms during the load. The buffers of a page are pooled since then, because by the code their growth was most of its garbage. That gain is unmeasured.

Parquet, at 200 stores on the 3 shared cores: 1,257,000 rows/s, 163 MB, 4.7 bytes a row, and 11.3 s for a release.

A release without a feed cannot be measured in the second round of the same cluster: that round's hour is at night and has no sales. `BenchmarkReleaseWithoutFeed` starts its own.

## Tests

The tests of expiry, multi-day cells, over 32 runs, an unreachable shard, scopes and replaced files found no fault. Neither did 12 seeds of random changes, 190,000 fuzzed cursors or 1.1 million fuzzed pages.

## Open

- There is only one run at 2,400 stores, on a host whose other tenants delayed it (285 s of CPU wait in 1,282 s), and none of Parquet.
- Page p99 during that run's release was 36 ms. That includes the ingest of the release, and `BenchmarkReleaseWithoutFeed` has not run at that size. At 40 stores on shared cores it was 15.8 ms with the feed and 16.9 ms without.
- A store's first restart after an aggregator's restart jumps its version, which can resend its correction window.
- Door counts are in no table.
