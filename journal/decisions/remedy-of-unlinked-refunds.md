# The named sale ends the flags of an unlinked refund

## Problem

A refund that names [an id of another origin](derived-ids.md) flags each day on which its sale can be. Nothing ended those flags, so [one return](../bugs/return-without-a-date-flags-every-imported-day.md) cost a window of imported days for good.

## Options

| Option | Result |
|---|---|
| Narrow the days by shopper, category or amount | Not built. A refund may differ from its sale in each, so this guess would remove a flag. |
| Let control totals or a clearing end the flags | Not built. Totals do not count later refunds, and a cleared day is never exact. |
| A date anywhere in the id | [Failed](../bugs/year-and-number-read-as-a-date.md). |
| **A date where the origin's own ids have theirs** | Built. At least 10 sales of the refund's day and origin have ids of that length, and all have their date at that index, in one of three orders. A running number changes with each id, so it fails that. |
| A log record for an alias | Not built. Each lookup of an id would have to follow it. |
| **The sale, sent under the named id, redirects its refunds** | Built. The verdict "duplicate" is already evidence enough to drop a sale. A return gets an undo and a copy, and a void an undo and the usual effect, so the log needs no new kind of record. |

A till's sales are not compared with watched ones, nor with other tills'. A sale that an unlinked refund names, or once named, is compared with the other origins' sales of its day, or the remedy would count it twice. [That depends on no flag](../bugs/repeated-remedy-counts-a-sale-twice.md).

## Costs and what remains

- Once a store has had another origin than its tills, each sale costs two more lookups in the id index. A named sale costs a scan of its day.
- No alias is saved, so a later refund of the same sale needs the sale again.
- A refund of a sale that the store never had, or whose raw data is deleted, keeps its flags. No input shows that it is of no recorded sale.
- A counter whose leading digits are the date on one day, in all of that day's ids, is taken for a date on that day.
