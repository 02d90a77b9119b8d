# Store-days as sums of layers

**Problem.** A storm brings 3.6M new cells, and 36,000 late returns into 30 old days, while dashboards read. A return must not rewrite a 40 KB block, and publishing
is on the read barrier's path, so it must do no work per cell.

**Decision.** A store-day is the sum of immutable blocks. A delta appends the block *new minus old*. Readers, rollups and compaction then only add, and need no rule for
which value wins. The cost is one lookup of the old value per corrected cell, which the digest needs anyway. A key-value store and copy-on-write rollup arrays were
rejected on estimates and not built: the first has no columnar scan, and the second copies about 18 MB for a publish that touches 300 shard-days.

Figures are from `BenchmarkStorage` with 2,400 stores and 30 dense days, on the machines named in [column-codec.md](column-codec.md), unless stated.

## Reading the hot tier

The first version summed layers directly, with a background rollup by hour and product. The storm benchmark then spent a quarter of its CPU in Q4, which made one lookup per
layer and hour; at 24,000 stores it spent half, and ingest starved.

| Change | Q4, ms | Q2, ms |
|---|---|---|
| First version (AVX2 machine) | 7.8 | 7.3 |
| Product totals inside layers of several hours, small layers kept as rows, XXH3 (measured together) | 2.5 | 5.2 |
| The rollup also builds a store totals table, one per batch, never merged; Q2's gain is the AVX2 kernel's | 0.14 | 1.7 |

- The product totals inside layers were then removed: the table replaced them, and they cost 7% of `Stage` and 9% of the WAL.
- Rolling up late returns in a dense array cost more than it saved: rollups were 15% of the storm's CPU. Not rolling them up doubled Q2 (1.6 to 3.3 ms on the loaded machine), at one cache miss
  per layer. A small day's rollup is now the concatenation of its rows.
- Rollups are built only after a reader has met many layers, so a rebuild pays for none.

## Write path

`Stage`, `Sync` and `Publish` take 0.47 to 0.68 core-seconds for the storm on the AVX2 machine. The goal was well under 0.5, and is missed. The profile is flat:
encoding 33%, decoding the varint rows 20%, old values 17%, validation, digest and magnitudes 12%, WAL 4%. The later checkpoint costs another 1.9 s, throttled to half a core.
It starts a minute after the storm. One run with a 150 s window, which includes it, had a dashboard p99 of 12 ms, against 9 to 10 ms with the 20 s window.

Sixteen parallel merges spent most of their CPU spinning on the kernel's directory lock. A mutex around file creation cut a checkpoint of 480 stores from 3.1 to 0.9 core-seconds.

## Catching up and rebuilding

A replica that missed a storm first fetched every changed day whole: about 15 days a store, decoded, merged and encoded on both sides. Since the changes are still separate blocks,
the sender now builds a patch from them. For 240 stores that took 0.18 core-seconds instead of 6.25.

A patch misses a cell that changed and changed back around the receiver's version. The digest catches that, and the day is fetched whole. The property test, which retracts cells far more
often than stores do, hit it in up to 7 of 80 deltas. A bound on that count was an arbitrary test, and was replaced by one that allows no divergence where no merge spans the version.

| Rebuild on 4 cores, sender included | MB/s |
|---|---|
| First version (AVX2 machine) | 115 |
| Rows converted to cells in batches that fit in L1, without copying keys; the AVX2 kernel for rollups | 153 |
| A new day validated in stored order, without a sort (AVX-512 machine) | from 150 to 165 |

The target of about 275 is missed. The receiver checks the threshold, the digest and the magnitudes of every cell, which is two thirds of the time. Trusting a peer's checksums would
remove that, and with it the only check that a rebuilt replica holds the cells that the store's digest describes. It stays.

## Growth

`storesum bench growth`, folded cells, corrections 30 days back, a multi-day cell per store-day:

| Day | Cells | Corrections | Bytes per cell | Go heap, MB | Resident, MB | Open, ms |
|---|---|---|---|---|---|---|
| 30 | 27M | 0.6M | 7.46 | 21.9 | 73 | 150 |
| 100 | 91M | 2.9M | 7.12 | 22.4 | 73 | 76 |
| 400 | 365M | 13.2M | 6.94 | 24.6 | 83 | 197 |

That is one run of 240 stores on the AVX-512 machine; the heap includes the generator. Its 12 shards have only 20 stores each, so rollups weigh more than at the reference size. Two things grew with history at first:

- **Multi-day cells** were assumed rare, and kept in the heap and the checkpoint. Simulated stores turned out to release one nearly every day: about a million at 2,400 stores and 400 days.
  They moved into the segments; only their totals per shard and day stay in memory.
- **The resident set** was 449 MB at day 100 of 240 stores. Reading each segment's header through its mapping made most of the file resident, presumably because the kernel maps whole large folios.
  With `pread` it was 71 MB for 600 stores.

## WAL

Records are physical (the layers), so replay neither validates nor reads segments. That is only correct for a prefix, so each frame's checksum covers all earlier ones, across both files.
This also lets the two preallocated files be reused without zeroing them.

Rereading the first version showed a bug: a frame left from a file's previous use could start exactly at the end of the chain, look like damage, and stop replay before the second file.
Replay now always tries the second file, and an end marker follows the last frame.
