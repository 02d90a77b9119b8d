# Comparisons that show only real changes

## Problem

Reviews on real processes found changes that the tills did not have, all in answers marked complete:

| Cause | Shown | True |
|---|---|---|
| A day without shopper ids, booked on the next day, one week earlier | -50.2% | +1.5% |
| A folded side, when no bound was among the columns | -100% | Unknown |
| A category near the threshold, at 3,000 baskets a day | +276% | +11% |
| The open day's reserve, at a kiosk | -6.2% | 0 |
| Returns by sale date, week on week | -30% | 0 |
| Last year, with no history and one store not yet opened | +622K | Unknown |
| A storm day, left out of the total change as a gap | -46,176 | -95,063 |

## Decisions

**Late postings.** The first rule left out every marked day. One late basket marks two days, which was 8% of the benchmark's
pairs, so the gateway now also marks the days whose postings are minor: at most 2% of their own day's baskets. The bitmap
names the minor days and not the major ones, so that a gateway that predates it gets the safe rule. Each posting is judged
alone; several minor ones on one day are not summed.

**The reserve.** The first idea was to drop the last released hour. Reading the gateway showed two faults: the reserve was the
day's smallest part, from any hour, and after the store shuts, the last released hour is not the last trading hour. So the
reserve now comes from the latest hour, and the summary names that hour. A store that needs no reserve loses nothing.
On a kiosk with equal days and hours of 30, 12, 40 and 25 shoppers, the change was -1,200 cents from 09:06 on, and is now 0
at every hour (`TestEqualDaysShowNoChangeAtAnyHour`). The price is that such a store's comparison is one trading hour older.

**Categories.** A change needs own cells on 80% of the store-days of each side. The threshold comes from a reviewer's simulation
(p95 error from 49 points to 1.5, keeping 84% of sales), which was not repeated. Store-hours divided by 24 were rejected as the
divisor, because they halve it at noon; the pair masks count store-days instead. Own cells used to be counted over the whole
earlier day, which would have listed most categories as lost every morning; now only compared slots count. The counts are sent
only if the query needs them, so other sub-queries keep their layout across an upgrade.

**Returns.** Three options were considered and none measured. Null changes in the API for the whole correction window would remove
the weekly change in net sales. A default of return date would remove returns by hour and category. So the page keeps its values by
sale date, compares its cards by return date with one more query, and shows no change of those measures elsewhere. The API
computes what the basis says.

**No history.** Judging each store alone cannot work: a store that opened last month truly sold 0 last year. The rule is about
the selection: if nobody has anything in the earlier range, nothing is compared. A chain that was wholly shut on the earlier day
is therefore not compared either.

## Panics

A query that panicked ended the process, and failover then took it to the next replica. Queries only read, so a panic now fails its
request with a final `internal` refusal. `conc.WaitGroup` carries panics out of goroutines. With the original fault put back,
`TestQueriesRaceWithCatalogEditsAndReleases` finds it in its default seeds.
