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
