# Column codec and scan kernels

**Problem.** Store 28.8M dense cells a day in less than ClickHouse needs, look up one cell for a late return, and scan raw cells (Q6) at about 1 ns each.

Two machines appear below. *AVX-512* is a 32-thread EPYC under a load of 30 to 80 from other jobs, so its figures are the minimum of 10 to 25 short runs, and
differences under 20% are not reliable. *AVX2* is an idle EPYC without AVX-512; its figures are medians of three runs.
The commands are in [docs/internals/storage.md](../../docs/internals/storage.md#benchmarks).

## Layout

One codec serves cells, totals and rollups: a sparse vector in groups of 24 lanes, with bit-packed columns and a base per group. A whole day puts one product's hours in a
group, because one product has one price: sales are stored minus price times units. A delta puts 24 products in a group, because a header per product would outweigh
a single hour. A delta's layout takes 4.8 bytes a cell in the WAL (17.6 MB for the storm), and a whole day's 3.45.

Bytes per cell in one segment of 200 stores:

| | Dense | Folded |
|---|---|---|
| Sales | 1.49 | 1.55 |
| Units, baskets, shoppers | 1.19 | 1.85 |
| Refunds, footfall | 0.09 | 0.25 |
| Group and column headers, masks, prices, page directory | 0.67 | 1.63 |
| Slot totals | 0.02 | 0.08 |
| Store totals (for Q4) | 0.25 | 0.70 |
| Shard rollup | 0.04 | 0.09 |
| **Total** | **3.75** | **6.16** |

The whole dense history takes 3.77. That is under the 3.82 that ClickHouse takes for the same cells without rollups, and under the reference figure of 4.27 with rollups, but
not under the reference figure of 3.49, whose cells have no floor of 10 shoppers and so smaller values. Folded cells cost more: a group has 11 lanes instead of 24,
and a product has 8 cells per store total instead of 24. Packing the headers of a page as columns of their own is the next step; it was not tried.

Left out on purpose:

- Per-store product totals in store order would be a second copy of the store totals. One store's categories are summed from its cells instead.
- Rollups over longer periods. Q2 over 30 days costs 1.7 ms of one core with day rollups, so 400 days are far inside the 1 s target while their pages are cached.

## Kernels

`BenchmarkDenseDay`, three measures, checksums included, ns per cell. Each row is that change alone.

| Change | Before | After |
|---|---|---|
| AVX-512 in 64-bit lanes, against decoding each group into arrays | 14.1 | 1.58 |
| Columns of up to 16 bits unpacked as the words of one vector, then widened | 1.58 | 1.20 |
| XXH3 for CRC-32C (a 2 KB page: 41 ns for 145); the checksum's own cost | 0.23 | 0.10 |
| Portable kernel reads straight into the sums | 14.1 | 7.9 |
| AVX2 kernel, on the AVX2 machine (against the fused portable one) | 11.6 | 3.1 |
| Decoding rows through the vector kernel | 20.5 | 14.6 |
| Prefetching the next page (Q6 from memory, 480 stores, best of three) | 1.85 | 1.45 |

The least disturbed runs of the final code gave 0.95 (AVX-512), 1.54 (AVX2) and 6.2 (portable) from cache. So the 1 ns goal is met from cache, and not from memory.

The AVX2 kernel was not planned. The first run on the idle machine showed Q6 at 8.0 s of one core, because that machine had no AVX-512. It now takes 1.5 s.

## Checksums on every read

Verifying a page once and remembering it would have saved the checksum's share. But a mapped file can change under the process, and then a wrong total would be served until the next scrub.
Making the checksum cheap was enough: it is 9% of a scan.

## Failures

| Guess | Result |
|---|---|
| The encoder's `min` and `max` mispredict, so arithmetic without branches will be faster | Wrong: they already compile to conditional moves. 24.5 became 28.1 ns per cell. Reverted. |
| Packing bits without a branch on a full word | 26.7 to 24.5 in one comparison, 20.0 to 24.5 in the next. Reverted. |
| Not trying a unit price where a group mixes products | 24.5 to 21.2, which is 2% of a storm. Not worth an option. |
| Parsing columns lazily would also speed up decoding | It slowed it from 19.6 to 25.3 on the AVX2 machine, until decoding used the vector kernel. |
