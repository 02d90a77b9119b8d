# The change feed

No SQL tool could use storesum, and finding one changed row took a full export. Only the chosen options were built; the others' figures are estimates.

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

One run of `go test ./internal/tools/bench/stormbench -run '^$' -bench Feed -stores 100 -days 3 -baskets 16700`, with every process on 4 cores that also ran tests:

| | PostgreSQL | Parquet |
|---|---|---|
| First load of 1.28 million rows | 397,000 rows/s | 1,365,000 rows/s |
| Peak memory of the feed | 86 MB | 113 MB |
| Bytes a row | 114 | 4.9 |
| An hour's release | 2.0 s | 1.3 s |
| Page p99, from 13.0 ms before | 13.5 ms | 12.2 ms |

## Open

- Nothing is measured at 2,400 stores. Scaled linearly, the release takes 48 s against a target of 30 s.
- The cursor and page parsers have no fuzz test. Expiry, multi-day cells, over 32 runs, an unreachable shard and the deletion of replaced files have no test.
- A store's first restart after an aggregator's restart jumps its version, which can resend its correction window.
- Door counts are in no table.
