# Unknown returns, and whole weeks, on the page

## Problem

A model's trial in Chromium found two wrong answers.

- With 98 next-day returns still withheld, yesterday's tables and CSV showed a return rate of exactly 0.00%. Only the cards and the lift asked whether returns were pending.
- The preset *Last 364 days* showed 505 for a category that sold about 17,800, with the same `≈` as a nearly exact figure.

## Returns

A reply counts the stores with pending returns. It names neither them nor the sale dates.

| Option | Result |
|---|---|
| Ask in each panel | The old design. Three of five panels had forgotten, and today's returns had three labels. |
| Any zero is unknown while any store has a pending return | Built first. A trading chain nearly always has one, so a true zero of last year would never be shown. |
| **Flag rows once, when the reply is decoded** | Chosen. `readFigure` gives null for a flagged row, so a new panel cannot print 0. |

A row is flagged if it has no bounds or, by sale date, ends within the correction window and 2 days. An `overdue` store lifts that age limit.
The export has the same rule, and needed today's date for it. Its old note looked only at `refund_cents`, which the store table does not request.

The cost: one store's pending return hides the true zero of another selected store. Naming the stores in the reply would end that.
Still open: net sales and non-zero returns have no sign while returns are pending, and the API's own rows are sums so far, with exact bounds.

## Categories

The presets are whole weeks. `days` and the enumerated `range` values are unchanged, because the storm benchmark draws its views from them; a pattern admits the counted names.
For the same reason no query gained a column.

A figure under 90% of its upper bound gets a badge. A range with an open or unsound store-day has no bounds, which is the usual state.
There the folded sales alone would mark every small category, even one that is always named, so the category must also have under 90% of the own days of the most frequent one.
That is a heuristic, and only adds a flag. It was checked on the test chains, and its hit rate on grocery baskets is not measured. Bounds over the sound store-weeks should replace it.

The offered range is the ended whole weeks inside the current one. It is not queried first; if a figure is still short there, the note says so.

## Smaller choices

- The banner's folded share came from the ungrouped query, which reads no weekly breakdown: 2.7% above a table's 0.6%. It now takes the table's row.
- The change of a new store on an open day is filled in by both the page and the export. The engine should give 0 for a side on which no store existed; both copies could then go.
- `StoresumStoreBehind` uses a share. Dividing by gateway sessions would depend on the replication factor, so a gauge of open stores was added, which counts replicas as the dividend does.
