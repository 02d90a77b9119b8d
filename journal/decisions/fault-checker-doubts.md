# The fault checker's doubts profile

## Problem

The checker's paired store sent only valid lines, and had no operator. So it passed hundreds of faults while testers (models) deleted imported returns and ended gaps with a takeover.
The failover model has such inputs, but runs no relay, network or aggregator process.

## Decision

`faultcheck local --doubts` adds [those inputs](../../docs/internals/fault-checker.md#doubts-profile), from a random source of their own. The other profiles draw the same numbers as before.

- The record of batches has only the transactions that must count. The existing checks therefore find a rejected line that a replay accepts, with no new code.
- A bad line shares its request with the sale before it. Requests to two relays have no order, so the record could not say which side of a conflict counts.
- The catalog's edits are those of the existing phases. Lanes are not edited.
- Refunds paid are compared only between versions that have closed the day, since a return that overtakes its sale leaves its day for a while.

CI runs the two new checks on constructed versions, and does not run the profile. Its verdict depends on timing, and the runs below are too few to rule out a rare false alarm.

## Wrong expectations of the first version

Three of its first four runs failed, each through the checker.

| Alarm | Why the product was right | Change |
|---|---|---|
| A repeated import was `too_old`, and 16 days stayed unverified after their totals. | Their raw data had been deleted while they were flagged. The manual says that such a day keeps its flag, and blocks the earlier ones. | The end requires only that no gap remains. A repeated import may be `too_old`. |
| An import's mark was absent from the version that followed it, in two runs. | The day's earlier totals still agreed. The import's sales made it withheld, and then a mismatch. | Such a day must be flagged from the next release on. |
| The final totals lacked one import. | A takeover lost it, with a gap. The operator repeated it only after the new disk had deleted that day. | The operator repeats imports after each fault, and every 10 days of the settle. |

The first is a real cost: a doubt that stays open for a correction window can leave earlier days unverified for good.

## Runs

| Product | Checker | Seeds and `--faults` | Result |
|---|---|---|---|
| `cf888080` | First version | 1 and 2, 60 | 2 passed. 1 had the first alarm. |
| `cf888080` | After the first change | 1 and 2, 100 | Both had the second alarm, and 1 the third. Seeds 3 and 4 were interrupted. |
| `580458b1` | Final inputs | 1 to 4, 60 | All passed, with 253 faults, 61 doubts, 39 reused ids, 9 wrong relay clocks and 3,382 required flags. |
| `580458b1` | Final inputs | 5 to 8, 110 | 5 and 8 passed, with 235 faults. 6 found [a bug of clearings](../bugs/clearing-ends-gap-before-correction.md). 7 met the first change below. |
| `33552886` | Final inputs | 6, 110 | That bug did not recur. It met the second change below, and the operator's 6 s timeout ended each pass over 40 days under overload. That timeout is now 20 s. |
| `33552886` | Final inputs | 7, 110 | The machine's disk filled during the central restore, so it failed `progress`. It had no other violation. |

No run had a violation of `doubts` or `decreases` after the first version. The last two changes of the checker have had no whole run.

## An exclusion's revision

An edit while a member is excluded now commits a second, unsigned revision, which no output directory has. Two checks of every profile depended on its absence.

1. The next edit was dated one revision early. The checker now reads the answers' revisions, as it did for repairs.
2. A central restore lost unsigned revision 18, and `cluster recover` signed another 18. The checker now accepts that reuse, only above the last acknowledged edit. That made the check lighter, until the [reuse was fixed](../bugs/restore-reuses-a-revision-number.md).
   Making `cluster recover` skip a number would keep it strict for exclusions, but not for repairs. That was not tried.
