# One request for a page

## Problem

The page sent six queries. Each passed its own barrier, so they could disagree, and each carried every store's version and
a withholding list: 357 kB a refresh at 2,400 stores. The targets were 30 kB, and under 1 kB if nothing has changed.

## Encoding

A synthetic page of six results and 731 rows, encoded on one core of a loaded machine, one run each.

| Reply | 2,400 stores | 24,000 stores |
|---|---|---|
| Six replies, as before | 397 kB, 0.87 ms | 3,442 kB, 5.7 ms |
| The same with gzip | 128 kB, 3.0 ms | 1,111 kB, 27 ms |
| One version list and coverage, by id; rows as objects | 115 kB, 0.27 ms | 622 kB, 1.3 ms |
| The same with gzip | 30 kB, 0.61 ms | 194 kB, 4.8 ms |
| Store codes, ranges of codes, and columns | 38 kB, 0.13 ms | 157 kB, 0.71 ms |
| **The same with gzip** (klauspost/compress, level 1) | **12.4 kB, 0.27 ms** | **59 kB, 1.6 ms** |
| With the standard library's level 1 | 13.3 kB, 0.44 ms | 64 kB, 2.1 ms |
| With its default level | 12.0 kB, 1.6 ms | 55 kB, 16 ms |
| With Huffman coding alone | 20 kB, 0.21 ms | 70 kB, 1.0 ms |
| With zstd, fastest | 11.5 kB, 0.27 ms | 57 kB, 1.5 ms |

Sharing the lists gains 3.5 times by itself, codes and columns 3 times, and gzip 3 times. zstd would gain 7%, but the Go
client would need a module for it. The real default page is 12.7 kB at 2,400 stores and 28 kB at 24,000.

## A query that depends on another

The heat map shows the top stores by hour, so its second query needs the rows of its first.

- *One round, in which each node also scans its own top stores.* The coordinator cannot take the surplus stores out of totals
  that are not kept by store. Not built.
- *A second round that starts the batch again if a store has changed.* In a storm every store changes within half a second,
  so an estimated fifth of the pages would retry. Not built.
- *A second round on pinned snapshots* (chosen). A peer keeps its snapshots for 2 s under the fingerprints of their statuses.
  The coordinator still compares versions, so the pin is only an optimization, and losing it costs a retry.

## 304

A version names one content, so the tag hashes the queries, the catalog revision, the stores' statuses and the time, and needs no
scan. It is equal on all nodes, so it survives a failover. Coverage depends on the clock; the clock is rounded to 15 minutes, on
which every zone's hours end, at the cost of one needless full reply in that time. The check is a round of its own, and the scan
that may follow reuses its snapshots. That costs nothing when the shards are local, and one more round trip when they are not.
