# A second reading of the signed balance

The balance's property test checks totals and flags. This review read the rules against their model, and ran the earlier bug scripts on real processes.

## What it found

| Problem | Evidence | Rule now |
|---|---|---|
| Sales between the horizon and the restart leave in the day total, and their day had no `UNALLOCATED_REPLAY`. The first script passed only because its day also had a correction. | Unallocated days were none, expected day 1. | Every sale that is folded as a total marks its day. |
| A correction marked only the last day of its group. | Day 1, expected days 0 and 1 | It marks the whole group. |
| A posted correction counted as one transaction. | 100 sales that were posted between two days of 200 were a minor posting. | It counts as its footfall. |
| A day's totals ended its gap while its refund awaited the original of a void. | Net sales of 170,000 cents for 120,000, in a complete answer | A flagged day whose refunds paid would rise is a gap. A fall is none: the adopted cells usually hold that void already. |
| A clock that was a year ahead at the adoption postponed deletion by that year. | Raw data remained after 32 days. | The confirmed clock bounds the postponement. |

The package's own invariants held in 20,000 random recoveries. The manual's procedure ended exact at 12 of 12 simulated stores with 70 days of history.

## Daily categories of a replay: not kept

This is reasoning, not a measurement. A correction by category is the log minus the adopted cells. That shows the categories of what the lost gateway had folded or withheld,
of which a category can have one buyer. For the hours after the horizon, the lost gateway may have sent a version that no aggregator saved; a new daily breakdown minus its
hourly cells has the same fault. So categories survive only on days that had no adopted cell and are no gap of the loss, and for sales after the restart.

## Refunds that revise a day before `revisable_since`

A return can follow its sale by one correction window, and its void can follow later still. If that void is lost, the sale's day has no flag.

| Option | Cost |
|---|---|
| Reject such a transaction unless it is history | Built, in about 50 lines. It broke `TestLinkWindowIsMeasuredFromTheReturn` and `TestVoidOfAReturnOutlivesItsSale`. Each such refund makes up to three days gaps at a store that has lost nothing. |
| Flag two correction windows at an adoption | Not built. It doubles the unverified days, and the replay grows from two windows to three. |
| Accept it | The sale's day is wrong and unflagged from the loss until the replay, which corrects it. |
| Mark the earlier window's days that have refunds, until no later day is flagged | **Chosen.** 45 lines. A real store has refunds on every day, so its unverified days double until the replay. The replay stays at two windows (`TestRestoreProcedureEndsExact`). |

Rejection was a wrong guess in a second way: the rejected list is lost with the disk too, so the sale's day would be as wrong, and as unflagged.
The marked days need no evidence, because a lost void leaves a balance of refunds on its return's day, and that day keeps its flag until the sale's day is known.
A day without refunds needs no mark. A lost late return of its sale is one that the lost gateway could also have booked on the return's own day.

Two cases are left, by reasoning: a lost void and a lost late return with equal cents and units, whose sales are on two marked days, cancel in the balance; and a return that was
linked under a window since lowered can reach further back than the marks.
