# History announces its old days before it is saved

## Problem

A gateway confirmed imported sales of a day before the correction window, and was lost before its next sync. Its successor [left that day exact](../bugs/takeover-forgets-a-second-import.md): no lane replays history, and agreeing totals had ended the day's mark.

## Rule

History first announces the days before the window that it changes, which makes them unverified whatever their totals. It is saved only while the aggregators or the outboxes have a copy of that announcement. A release ends the announcement, unless the day is unverified anyway.
The same step covers [the day of a refund's original](../bugs/takeover-drops-imported-returns-of-old-sales.md) and [a resubmission](../bugs/takeover-loses-a-confirmed-resubmission.md).

## Options

| Option | Result |
|---|---|
| Wait until the outboxes list the day as having another source | The earlier rule. It flags no day before the window. |
| Wait until they list it as unacked | Rejected. An acked version between that wait and the save would supersede the copy. |
| Wait for the copy after the save | Rejected. An import that is run again finds its sales recorded, and would succeed without a copy. |
| Announce every day that a refund can revise | Rejected. It would put the permanent caveat `OUTSIDE_LANES` on two windows. |
| **Announce the changed days, wait, and check again at the commit** | Built. Its random test passed 400 seeds, and fails most without the announcement. |

## Cost

Such history waits for a sync or a heartbeat: 0.1 s online and 10 s offline, on real processes. It gets 503 while the aggregators and all lanes are unreachable. The day of refused history is unverified until the next release.
