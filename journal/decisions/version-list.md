# Sending every store's version with every answer

## Problem

Every answer reports the version of each selected store. The large-chain target is 24,000 stores at 2,000 queries a second,
timed through the client library, and most of those answers have a few dozen rows. On a trading day `coverage.withholding` names
nearly every store as well. The envelope, not the rows, would be the cost.

## Options

Encoding plus decoding of one answer, on one core of a machine that other jobs were loading
(`go test ./client -run xxx -bench . -benchtime 300ms`; one run). The binary rows include 24 result rows and a full withholding list; the JSON row is the version map alone.

| Option | 2,400 stores | 24,000 stores | Cores at 24,000 stores and 2,000/s |
|---|---|---|---|
| JSON object of id to version, with `encoding/json` | 3.0 ms, 35 kB | 38 ms, 348 kB | 77 |
| Binary, ids in every answer | 0.86 ms, 25 kB | 7.0 ms, 244 kB | 14 |
| Binary, ids cached by the client (chosen) | 0.038 ms, 5.7 kB | 0.13 ms, 52 kB | 0.27 |

So the binary form gains 5 times by itself, and caching the ids 52 times more. The uncached figure is mostly the client building its id index.

The chosen form has three parts:

- A **directory** of store ids and shards, named by a hash of its content. The client sends the hash that it holds. A hash
  needs no trust in revision numbers, and stays the same across revisions that change no store.
- One **varint vector per shard**. The aggregator packs it once per snapshot, and a query copies it. The client checks only
  that the count matches (a population count, 8 bytes at a time), and decodes when asked.
- **Bitmaps** for the coverage lists: 3 kB each at most, at 24,000 stores.

Rows use the same idea: dictionary-coded columns of the smallest byte width. 12,000 rows take 0.8 ms and 20 allocations; 1.2 million take 41 ms and 23.

## Not built

Sending only the shards that changed since the client's last answer would cut the remaining 104 MB/s at the large target. It needs
per-client, per-node state, and saves least during a storm, when every shard changes. Fixed-width packing was passed over because one restored
gateway jumps by 10^9 and would widen its whole shard. Neither was measured.

JSON clients still get the plain object. Its writer is specialized (a million rows in 0.10 s), but their parsing cost remains.
