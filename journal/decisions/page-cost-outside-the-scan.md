# What a page costs outside the scan

## Method

`BenchmarkPageCost` with one aggregator, on 3 cores of a machine whose load average was 40 to 100. Builds alternated. The VM has no instruction counter, so
the figures are CPU time, and runs of one build differ by up to 30%. "Outside" is the aggregator's CPU time for a page, times the share of its profile that is
not under `runUnits`. It includes garbage collection and background work. Each cell lists every run, in ms.

## Each change, at 2,400 stores, 9 days and 16,700 baskets

| Build | Outside, `pages` | Outside, `explore` | Client, `pages` |
|---|---|---|---|
| Before | 3.7, 3.5 | 3.9, 3.7 | 2.6, 2.6 |
| Packed reply | 3.2, 3.3 | 3.6, 4.0 | 1.7, 1.6 |
| Posting index, shared selections, tag without JSON lists | 3.2, 4.2 | 3.6, 3.5 | 1.6, 1.7 |
| One-pass request decoding | 3.3, 2.7 | 3.1, 3.1 | 1.8, 1.6 |
| Sides evaluated once, coverage by cohorts | 3.1, 2.5 | 2.9, 2.8 | 1.6, 1.4 |

The third row's gain is below the noise. Only profiles show it: in `explore`, selections fell from 3.4% of the samples to 0.6%, on different histories.
In a profile at 24,000 stores, the cohorts alone took coverage from 13% to 4%.

## Before and after

| History | Mix | Outside | Client | Compressed kB, median and p99 | Before compression |
|---|---|---|---|---|---|
| 9 days, 16,700 baskets | `pages` | above | above | 9.1, 46 to 6.6, 39 | 19, 66 after |
| 375 days, 20 baskets | `pages` | 4.4, 3.5 to 3.4, 3.2 | 3.2, 2.5 to 1.9, 1.8 | 9.7, 50 to 5.2, 27 | 55, 282 to 15, 56 |
| The same | `explore` | 4.7, 4.5 to 3.9, 3.7 | 2.9, 2.6 to 1.9, 1.8 | 8.1, 40 to 4.7, 20 | 49, 187 to 14, 39 |
| 24,000 stores, 30 days, 10 baskets | `pages` | 15.5, 14.6 to 8.3, 10.1 | 7.0, 6.4 to 3.7, 4.4 | 31, 97 to 9.7, 23 | |
| The same | `explore` | 9.6, 10.7 to 7.1, 6.8 | 3.9, 4.5 to 2.3, 2.4 | 19, 68 to 6.2, 19 | |

The aims were 1 ms outside the scan and 15 kB compressed for every page. Both are missed. What remains of a preset page at 2,400 stores, as shares of its whole CPU time:
building rows 13%, gzip 5%, garbage collection 5%, planning 3%, and about 2% each for packing, coverage, decoding, the socket and the audit log.

## Decisions

- **The packed form is JSON with base64, and the URL asks for it.** The released aggregator refuses an unknown member of the body but ignores a URL parameter, so a new
  page or client can fail over to it. The page converts the reply to the plain form as it parses it, and its other code is unchanged. A binary body was not tried.
- **A column is coded against an earlier one,** chosen on six rows. A bound that equals its value then costs a few bytes for the whole column.
- **Gaps stay whole.** The page explains each absent figure from them, so they are coded as differences of store codes, not summarized.
- **Late postings are indexed by day,** and statuses share the index until a store's marks change.

## Wrong guesses

- Gaps were expected to be all of the size. The p99 is 39 kB with only 9 days of gaps, and packing cut it by just a sixth: tables of sums do not compress.
- Statuses were expected to cost much in a storm. In a profile of one, with three aggregators, they were under 0.4% of the samples, so they were left alone.
- Decoding a repeated filter from its own text lost the field's path in errors. It is now decoded in the stream, and recognized by its offsets in the body.

## Second pass

`BenchmarkPageCost` on an idle machine, with eight builds at once on 4 cores each, five times in random positions. Each row includes those above it.
The cells are medians of a page of `pages`: ms of CPU outside `RunTask` (range); kB allocated outside it; mean latency in ms. The scan was the same in all.

| Build | 2,400 stores, 35 days | 24,000 stores, 9 days |
|---|---|---|
| Before, 2560131 | 2.45 (2.30 to 2.53); 474; 4.66 | 6.71 (6.10 to 6.99); 1,566; 14.8 |
| Columns for blocks of 32 rows, intervals as structs, no sort by dimensions before `order_by` | 2.06 (1.93 to 2.35); 396; 4.29 | 5.77 (5.33 to 6.00); 1,304; 13.4 |
| Product plans cached for each revision | 2.10 (1.98 to 2.40); 383; 4.28 | 5.18 (4.67 to 5.57); 1,294; 13.4 |
| Labels and versions without a vector over the chain | 2.03 (1.94 to 2.32); 326; 4.33 | 5.41 (4.90 to 6.24); 897; 13.8 |
| Gap lists sized once, withholding by words | 2.11 (1.81 to 2.22); 328; 4.33 | 5.32 (5.06 to 5.88); 906; 13.7 |
| Pooled buffers; the client's request in one write, and cheaper decoding | 1.93 (1.88 to 2.12); 280; 4.15 | 5.17 (5.03 to 5.38); 692; 13.4 |

The aim was half. CPU time fell by 21% and 23%, and allocation by 41% and 56%. The client's CPU time fell from 1.42 to 1.33 ms, and from 3.67 to 3.41.
After the first, each single step is within the noise in time. In profiles, the cache of plans took planning from 7% of the scan's time to 3%.

Two later changes came from a profile of six aggregators with 24,000 stores, and were not timed alone. Finding today read every store's calendar four times a second, 2% of the samples.
And a peer sent every store that tied with the last of a ranking, which is all of them if the column is null.

| Not kept | Result |
|---|---|
| Building the queries with tables over 200 kB in parallel, on free permits | Latency 4.17 and 13.6 ms, against 4.15 and 13.4. The p99 did not move either. |
| Huffman coding without matches, in place of gzip's first level | No measurable gain, and a median reply of 13.3 kB, not 7.7 |
| Profile-guided optimization | A page's whole CPU time 5.41 ms against 5.42; in `explore` 6.95 against 6.84 |
| One write for the whole reply, by a larger buffer in `net/http` | 5.47 against 5.42, and 6.80 against 6.84. That was without TLS, on loopback. |
| `GOAMD64=v3` | 5.26 and 6.50, mostly in the scan. It would exclude older processors. |

Building rows during the barrier was not tried. It helps only a page whose scan ends first, and in whose shards nothing changes, which the slowest pages are not.

What remains is flat. Of the time outside the scan at 2,400 stores, building rows is 17%, gzip and packing 8% each, and coverage, the socket, decoding, planning, listing tasks and waking threads 4 to 6% each.
We expected inlining and fewer system calls to help. That they do not suggests cache misses: each step runs once for a page, after a scan has evicted its code and data.
