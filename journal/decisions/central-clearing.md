# Finishing a dead store's days from the centre

**Problem.** A gateway that was unplugged before its last day closed left every chain total of that day `partial` for good. Only the gateway
could clear a gap, nothing could end `behind` or `withholding`, and `status` said "problems: none" once the store's `closed` date had passed.

| Option | Why not |
|---|---|
| Write a final version for the store | A second writer of the store's state. It needs an epoch, and would fence a gateway that returns with the real sales. |
| Queue the clearing until the gateway connects | It never does. A late delivery could also clear a gap that the operator has not seen. |
| Let `closed` alone finish the days | A day that lacks its last hours would silently become exact. |
| A range of days in the chain file | It would outlive its cause, and hide a later loss on those days. |
| **A range and the store's version in the catalog** | Chosen. |

The catalog has one writer, so nothing needs consensus, and a version names one content, so the operator accepts exactly what they saw. Any later
version ends the clearing by itself. A gateway's catalog omits clearings, so only the aggregators need format 3.

One function, `clearing.AdjustSummary`, rewrites the summary into what the gateway would have sent: cleared gaps, no withholding, a later
released-through time. Coverage, comparisons and store health needed no rule of their own. It runs when a summary or the catalog changes, not for
each query, and returns at once for a store with no `closed` date and no clearing.

**A `closed` date that is applied late.** A gateway lists each ended day as withheld during its late window, with or without sales, and the summary does not say which.

- Dropping all withholding after `closed` would call a day exact although the store had kept trading.
- Wrong guess: `recorded_through` after the end of the last day means later sales. It is the clock at the last change of a cell, and the last day's own close sets it the next morning.
- Kept: a day is dropped only while it is in its late window, no cell has changed since the last day's close, and no reserve is of a later hour. What can
  still be missed is a few shoppers' sales, below the privacy threshold, on a day that the operator has declared shut. A live gateway lists them again when that day closes.

**Closing the days of an import.** Each close is a release, whose cost grows with the history, so one for each day was quadratic. A range parameter on the
endpoint was not needed: the first close already releases every day that is past its late window, and the importer now closes only those that the gateway still lists as open.
A whole test with 1,460 days of 12 baskets fell from 29.4 s to 0.7 s (3 cores, one run each). Counting versions did not detect the fault, since a close that changes nothing writes none.
