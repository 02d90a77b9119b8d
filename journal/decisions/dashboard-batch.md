# One batch per dashboard view

## Problem

The released page sent six requests per view, each with its own barrier and version list: 357 kB per refresh at 2,400
stores. It could not fail over, and it inferred "folded" and "zero" from the absence of rows.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The heat map needs the 20 largest stores, then their hours | A second request; hours of every store (57,600 rows); a query that takes its stores from an earlier one | `stores_of`. Only "With problems" still depends on an earlier answer. |
| Sorting 24,000 stores | All rows to the browser; `offset` pages; a growing `limit` | A growing limit. With offsets the page cannot tell which stores have no row at all, and those are the offline ones. |
| Showing true bounds | The range as the figure; a sign, with the range on request | A sign. In the demo, milk's change was -1.3% with bounds of -31.5% to +39.4%, so a table of ranges said nothing. A change is colored only if both bounds agree in sign. |
| Bounds of a share | Requested at first | Dropped: they reached 401.7%. |
| Type check without a build step | ESLint and `tsc`; Biome and `tsc` | Biome: 7 npm packages against 87, one of which has a Go file that `go vet ./...` would find. |

## What screenshots found

| Seen | Cause | Change |
|---|---|---|
| 6,908,538 beside last week's 6,846,640, and -0.3% | The earlier total is the counterpart of the compared part only. I had assumed that a difference under 2% needed no mention; it was enough to reverse the sign. | The card prints the compared part whenever it differs. |
| Hours still to come drawn as folded | A day cell gives every hour of its day an upper bound, and so a row. | Coverage overrides a row that has only bounds. |
| Return rate 0.0% with returns -3.6% and sales -1.5% | The query engine compared rates already rounded to basis points. | A fault of the engine, not of the page. |

## Measurements

`go test ./test/analyst -run xxx -bench FirstPaint`, alternating with 7c8327c on a shared machine of 32 cores. The new
page ran on the untidy chain and the old on the tidy one. Times are the median and worst until all panels are painted.

| Stores, loads | Load average | 7c8327c, ms | New, ms | New batch, gzip |
|---|---|---|---|---|
| 2,400, 10 | 66 to 79 | 422, 512 | 416, 813 | 13.1 kB |
| 2,400, 10 | 70 to 77 | 422, 451 | 521, 2,018 | |
| 2,400, 20 | 197 to 229 | 700, 872 | 805, 3,671 | |
| 24,000, 10 | 70 to 75 | 720, 834 | 1,884, 6,369 | 31.1 kB |
| 24,000, 30 | 176 to 266 | 1,029, 2,133 | 1,239, 6,854 | |
| 24,000, 30 | 277 to 299 | 1,057, 1,244 | 1,039, 6,284 | |

Rows with a load average over 100 say little, and three more runs at 24,000 stores hit a 70 s limit under such load.
First paint did not improve. In a profile, the first batch after the aggregators started took 7.3 s, against 30 to 60 ms
later, probably because the rollups were still being built; that would explain the worst times. Once warm, about 400 ms
lie between the reply and the frame at 24,000 stores, and no function takes over 41 ms. The catalog (23 and 135 kB) is
still fetched before the batch; sending both at once would save about 200 ms at 24,000 stores, and was not tried.

The chart counts missing stores per point over cohorts of stores with equal coverage. With a distinct opening date for
most stores, which no test chain has, 24,000 stores took 967 ms of CPU for 7 days and 1,887 ms for 364 (Node 20).
Leaving dates outside the range out of the cohort key gave 48 and 63 ms. Gzip takes the page's files from 318 to 107 kB.

With the serving aggregator paused just after a refresh, the next answer came after 6.5 s. With all three paused, the
notice came after 9.9 s, too near the 10 s limit, so its delay went from 4.5 to 3.5 s.
