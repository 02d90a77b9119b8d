# The layout of old sums

This is the agreed design. **It is not built,** and the sizes of the options are computed from the measured parts.

## Problem

Sums take 5.7 kB a store-day, beside 4.3 of cells, and the target for 742 days is 3. Every table is stored by row and again by column.

## Where the bytes are

Eleven old bases of a shard of 125 stores, with 1,667 baskets a store-day and 500 categories. `TestSizes` of commit ef63d561 prints this. Bit-packing gains nothing from the benchmark's repeated templates, so the sizes hold for other data with those magnitudes.

| Part | Bytes a store-day | Of that: directory and checksums | Excluded and folded sales |
|---|---|---|---|
| Days, by store row | 2,238 | 80 | 614 |
| Days, by column | 2,191 | 76 | 596 |
| The period, both ways | 421 | 9 | 103 |
| Hours of the sets | 321 | 50 | 38 |
| Hours of single stores | 261 | 24 | 45 |
| The sets' rows and series | 286 | 11 | 65 |
| All | 5,730 | | |

The benchmark has no weekly breakdowns. A week's table is laid out like a day's, so real data adds about a seventh of the first two rows, or more.

I expected the 8 bytes of each page's entry and checksum to matter, since up to a third of the pages are empty. They are 4%.
The surprise is the excluded sales, which are as large as the sales. A store-day has them in 247 categories, with only 22 distinct values: one for each department.

## Options for periods before the correction window

| Option | Bytes left | Cost |
|---|---|---|
| A. No rows by day. A few stores with many categories are read from their cells. | 3,490 | About 25 µs and two disk pages for each store and edge day. It needs the builder's rules for a day's row on the read path. |
| B. No rows by day, and the columns in tiles of 64 stores | 3,490 | No new read path. One store's categories read 140 kB for each edge day, and one category of all stores makes eight times as many disk reads. |
| C. No columns by day | 3,540 | One category of 24,000 stores reads 24,000 pages for each edge day, in place of 375. Rejected. |
| D. Excluded sales once for each department, with a bit for each category | 500 fewer than A or B | A category's read takes a second page. |
| E. No hours of single stores | 261 fewer | The readers' image has them for the presets' days. Others come from cells. |
| F. Periods of 32 days | 210 fewer | Twice the edge days. Rejected. |
| G. zstd on each page | | A page is 10 to 500 bytes, and a read decodes single lanes. Rejected without a trial. |

## Choice

A, D and E give about 2,730 bytes. The readers answer old days of single stores without a product filter, so owners need mainly columns. The period keeps both layouts, which serves long ranges of single stores.
A against B is a real trade-off, to be timed on managers' pages against last year with a cold cache. Owners' running totals by store and product fit as a third kind of period table, by column only, for 208 bytes.

Sums are derived, so the new version of the format needs no migration.
