# A fenced gateway's sales must not vanish from complete answers

## Problem

Two gateways ran as one store for 49 hours. The fenced one held 48% of the sales, and the answers were `complete`. The aggregators had refused it once; it then never called again.

## Options

| Option | Verdict |
|---|---|
| Mark the store at each `FENCED` refusal | A delayed push of a process that has since restarted is refused too, which would be a false gap. And one refusal says nothing about later days. |
| Mark every day from the refusal on, by the aggregator's clock | Never ends after the clone is switched off, and misses the days that it recorded offline. |
| Tell the winning gateway, which lists the gap | Keeps one writer, but the days stay complete while the winner is offline or stopped. |
| Aggregators list the gap, and an operator clears it there | A second way to clear gaps, beside the gateway's replay checks. |
| Aggregators list it until the winner's summary has adopted it | Chosen. |

The fenced gateway keeps its connection, and for each new version sends the range of dates with unacked cells or withheld sales. Both are already in the summaries that it would send, so it discloses nothing new.
A conflict is a numbered range. Adoption is an echo of it in the summary, so the aggregators never have to write a deletion, which could race with a new report.
Conflicts are rare, so they travel and are saved whole, beside the exclusion records, and the WAL format is unchanged.

## What remains

A fenced gateway of the previous release reports nothing, and neither does one that never reaches a majority. The range encloses all affected dates, so a late return widens it.

## A higher number must not replace confirmed dates

At first the higher number won a merge. Each retry at an isolated replica raised its number, so after the partition its days 4 to 5
replaced the days 4 to 6 that a majority had confirmed. A reader found it; no fault test had, because the fenced gateway's next report repairs it.

| Option | Verdict |
|---|---|
| Always merge into the enclosing range | A second incident lists every day since the first. |
| Keep the lower number's range unless the local summary has adopted it | A lagging replica lists cleared days again, and all days between. |
| Raise the number only after an adoption | A report with the same range is lost if the gateway has adopted and cleared it, but not pushed. |
| A generation in the number's upper half, which rises only after a committed adoption | Chosen. Within a generation the merge is a join, and no format changes. |

A replica confirms only with peers that have announced nothing beyond its own committed state, since they could know of an adoption.
An aggregator of the previous release still lets the higher number win, and starts no generation: a report through it can list the store's previous range again.
