# An acked amount falls only on positive evidence

Independent testers (models) found five ways in which a gateway deleted amounts that the aggregators had acked. Each treated an absence as a fact:
a replay without a transaction, a directory without a file, a central state without a day. The rule is now that only a void or a negative line lowers an amount.

## Evidence must account for the adopted cells

The old guard compared the log's sales of a day with the adopted footfall. Any sale counted, and refunds had no guard.

| Option | Result |
|---|---|
| Refuse every negative correction. | A lost void or coupon would never count, so a clean takeover would end wrong. |
| Ignore `tills_retry` after a loss. | It flags clean takeovers, and misses an outbox in a till. |
| Count only sales that the cells can hold. | Chosen. But withheld and cancelled sales still stand for lost ones: a test with 25 cancelled and 20 lost sales stayed exact. |
| Compare the footfall of each hour too. | Chosen for lanes, whose replay repeats each time exactly. Not for control totals: an export can have other times than the till sent. |
| Compare net refunds. | A valid void of a return lowers them. |
| Compare refunds before voids. | Chosen. Each record counts with the most that any order of arrival can have booked for it. |

A cancelled sale may have been a refund in the cells, so it counts toward that bound, and can hide an equal amount of missing refunds.
It does not count on a closed day that every lane covered and whose sales equal the cells. That is the usual day with an import from before the mark of imports existed.

A refusal keeps the cells and the flag. The cost is a checkpoint entry for each hour that awaits its replay, and one index lookup for each replayed void.
Totals from tills that lack a service desk's imported returns now differ after a loss, until that import is repeated.

## An absent day is kept or flagged

An adoption replaced all own cells. It now keeps a day that the central state neither has nor lists as exact, if the log cannot produce it again.
Restoring only its sums, as for deleted days, would lose its hours and categories, and post it late to another day.
A day that the central state has with fewer sales cannot be merged, since the two may share sales. It becomes a gap.

## The model

`recovery.TestRandomLossesLowerNoAmountWithoutAVoid` adds joint restores of a gateway and an outbox, directory swaps and imports to the failover model. It requires that no group's sales or refunds paid fall by more than the journal's voids explain.
Its restored outbox claims the time that it has lost, so it does not check that the days of those lines, and of the transactions linked to them, are whole.

With the comparisons of new sales, hours and refunds removed, 6 of 200 seeds violate that. With them, 2 of 1,000 did:

- Seed 498 was a real hole. Withheld sales stood for lost ones in a day cell, which has no hourly footfall. The log's positive lines must now also reach the adopted cents and, for lanes, units (`gateway.TestSmallNewSalesDoNotStandForALargeAckedOne`).
- In seed 299 the refunds of a withheld day fell without any loss. A return whose sale arrives late is undone at once, and its linked copy can wait for that sale. The check now allows a fall by those returns alone, and requires them back once the day is final.

Sums remain only a guard: withheld sales that are at least as many and as large still stand for lost ones, if an outbox claims time that it has lost.
