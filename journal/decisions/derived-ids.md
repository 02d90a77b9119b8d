# An id proves identity only among ids of one origin

## Problem

A till chooses its ids, and an import of its journal derives others. The documented recovery joins both at one gateway. An independent tester (a model) showed doubled sales, a lost void on an exact day, and refused imports.

## Options

| Option | Result |
|---|---|
| A mapping key for the till's id format | Not built. It needs the operator to know of the problem, and a journal need not have the till's id. |
| Match the numbers inside two ids | Not built. It is a guess, and fails for ids such as `T202610220300031`. |
| Tell the origins apart by the shape of an id | Not built. Receipt numbers with letters have no few shapes. |
| Keep each import's log range in the checkpoint | Not built. A batch that is saved during a release writes no checkpoint, and a rebuild would lose it. |
| **Mark derived ids in the log, and compare across origins by time and amounts** | Built. The mark is a target of 0, which earlier readers ignore. |

Equal times and amounts happen by accident, so they never prove a duplicate alone. The same identified shopper and lines do, and so do the tills' totals that agree without the line, if the second or the shopper is equal too.
Otherwise the gateway rejects the till's line, and the importer leaves the day unverified. Either way the tills' totals decide.

## Costs and what remains

- A till's line is compared only if it is no later than the last imported receipt of its day. The first such line after a release scans that day's imports.
- In a store that has both imports and live tills, each void of an unknown id flags the imported days of a correction window.
- Imports from before this rule have no mark, so a till's copies of them still count twice until totals show it.
- A till's return of an imported sale, or its void with lines, has an unknown original, and is booked on its own day. So is an imported return of a till's sale.
- An anonymous watched receipt counts beside its imported copy if the two mappings give it unrelated lane names or numbers, until totals show it.
- An imported void of an unknown id flags the days with a till's ids on which its original can be.
