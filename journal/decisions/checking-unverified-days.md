# Checking unverified days and concurrent edits from outside

## The settle's timeout

After 300 faults on a loaded machine, the final settle outlasted its 120 s, so agreement went unchecked. Nothing was stuck. An unreliable store's till waits for acks in
each scenario, and must then run the steps by which it lags: 127 to 155 after runs of under 90 s. A larger limit would fail at a longer run.
Ending each store on its own day would leave no range that is complete for all. So each request has the progress timeout, and their sum has none.

## What `unverified` may excuse

Treating the flag like a gap was the simple option. Then a gateway that flags everything passes, and so does one that omits a gap. Instead the checker records a cause for each
fault, with the days that must be flagged and those that may be. The flag excuses only a late sale that was lost with its disk. That found these bugs in runs of under 200 faults:

| Bug | Check |
|---|---|
| An offline disk's own sales waited in the balance, and their day was no gap. | `missing_sales` |
| A deleted return counted again beside its retained copy, at the next adoption. | `exactly_once` |
| Returns of rejected sales were booked on their own day, which was exact with five times its refunds. | The new comparison of refunds by sale date |
| A replay that began among linked days made the earlier ones gaps, and the manual had no step for that. | `gaps` |
| A merged message's id was not the hash of its encoding. | `protocol` |

## Wrong guesses in the checker

- It required flags until a replaced gateway reconnected. Days after its start have lost nothing.
- It chose the fields of each close at random. A gateway keeps the last value of each, so a count left stale amounts in force after a late sale.
- It allowed a second gateway's flags from one window before the earliest late sale. A fenced gateway also reports the sale dates of its returns.
- It required one revision for each edit. The rerun of an interrupted addition of a store commits another certificate.

## Concurrent edits

The copies rename things, with a new name each time, so a revision's content shows which edits it has. Moves of a category cannot show that: one that returns to a
copy's last applied department looks unchanged to the three-way comparison.

## Runs of earlier commits

These had no sites, slow nodes or repair. Each local command took 4 to 7 minutes on 8 shared cores. The causes above are fixed. After seed 911, two runs of the test failed from [another bug](../bugs/voids.md#refund-move-from-a-day-without-cells), which is fixed too.
The run on virtual machines is of an earlier release, and had neither the additions to the workload nor central restores.

| Command | Faults | Answers checked | Violations | Undecided cells |
|---|---|---|---|---|
| `local --seed 911 --runs 4 --parallel 4 --faults 250`; commit 8138de1 | 1,020 | 208,540 | 0 | 0 |
| `local --seed 902 --runs 2 --faults 200`; before that commit | 408 | 105,767 | 2, from the checker's own stale control totals (seed 903) | 0 |
| `local --seed 901 --runs 4 --faults 260`; commit b44fd3c | 893 | 279,831 | 222, in all four runs: 203 from refunds counted twice, 7 from returns of rejected sales, and 12 from a step that the manual lacked or a wrong check of revisions | 0 |
| `external --seed 32 --duration 9m30s --step-interval 250ms`; 4 virtual machines | 23 power losses of one aggregator's machine, 11 of all three (6 with all gateways stopped), 8 pauses and 5 network outages of one | 365,971 | 0 | 0 |
