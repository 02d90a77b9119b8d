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

## Three origins

The first version knew only imports and tills, and only voids. The log now marks a watcher's ids too, and the checkpoint has the origins of each day. One rule follows for a refund of an unknown id: the days with another origin on which its original can be are in doubt.

| Question | Options | Choice |
|---|---|---|
| A return of an unknown id | Link it to the sale with a similar id and content; flag | Flag both days. A link would be a guess that removes a flag. |
| When | At the next release; after the end of its day | After its day, or the mark would give its hour. While its day is withheld, the whole window is marked, or the mark would give its sale's day. |
| A till and a watcher have one second and amount | Reject the second line; count pairs at each release | Count. A store with five prices has such pairs daily, and neither source is a one-off. The count is compared with 100 shifts in time. |
| Records of 0.5.0, which have no mark | All may be imported; none; those that an import could have written | The last: late, on a day with totals or a mark, and spelled as a derived id. Allowing any undated id flagged two recorded directories of tills that never imported. "All" would flag a whole window for each unknown void in every store. |

## Costs and what remains

- A till's line is compared only if it is no later than the last imported receipt of its day. The first such line after a release scans that day's imports.
- In a store with several origins, each void of an unknown id flags the other origins' days of a correction window.
- A store that imports CSV history and then goes live loses exactness on each day with a return of an imported sale, and on that sale's day, [until that sale is sent again](remedy-of-unlinked-refunds.md). If its ids have no date, that is every imported day of the window.
- A store with both watched and posting lanes scans each changed day at a release. A chance pair can make such a day unverified; in a busy store, a few real copies hide among the chance pairs unless they have a shopper.
- An import of 0.5.0 that followed a receipt by under 10 minutes is taken for a till. A copy of it counts, on a day that is unverified or differs from its totals, and a till's refund of it flags nothing. See also [series](series-of-unmarked-ids.md).
