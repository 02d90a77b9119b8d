# Cleared days and sales that wait for evidence

`faultcheck local --pair` failed on seed 9134 at commit e90a318b, with 18 violations each of `exactly_once` and `missing_sales`.
The first guess was the paired store under overload. The store was S6, which has no lanes and clears its gaps. Nothing counted twice:
the day lacked one basket with a total of -55,054,291 cents, so it was too low in units and footfall, and too high in cents.

| Version | Event | 2027-02-06 |
|---|---|---|
| 12000000011 | An earlier loss is replayed and cleared. | 61 sales, `cleared` |
| 13000000000 to 13000000006 | An empty second gateway has saved the late sale, and adopts the cells. | 61 sales, `cleared`, unverified, **no new gap** |
| 14000000001 | The first disk is kept. | A `second_gateway` gap |
| 14000000012 | The replay has brought the sale, and the operator has cleared the day. | **61 sales**, `cleared`, unverified |
| 14000000013 | The control totals have been sent. | Listed as posted late |

No such answer was exact. The checker is right, and is unchanged: the manual says that cleared days have the sales that have arrived.

## A clearing did not release a negative correction

This was [fixed later](../bugs/clearing-keeps-negative-correction.md), with the third option.

The correction of an unproven group may lower no measure, so it waits for control totals, and the clearing ends the gap that showed it.
Here that lasted one version. Without totals it is permanent. `TestClearedDayCountsAReplayedSaleWithANegativeTotal` is marked as a known bug, and the checker can fail on it again.
These options were considered, and none was built:

| Option | Objection |
|---|---|
| Release the balance at a clearing if it adds footfall. | A partial replay that lacks one large sale and brings two small ones would remove confirmed sales from the central cells. |
| Keep the gap despite the clearing. | A store without totals could never make the day complete, which is the purpose of a clearing. |
| Release a deficit up to the negative lines of the group's log. | The most promising. It needs a new sum in the ledger and a change of its invariant 3, and does not cover a lost void. |

## Fixed: an earlier clearing hid a later sale

`addWaitingGaps` skipped every cleared day, so that a clearing would last. A clearing is permanent, so it also hid each later transaction that waited in the balance, of any sign, as in epoch 13.
A cleared day is now *reopened* when one of its transactions enters the balance, until the next clearing. It is a gap if that correction waits.
The cost: an adoption applies the log again, so an old disk or a rebuild can reopen a cleared day whose log still differs from its cells. The operator clears it again.

`TestWaitingSaleAfterAClearingIsANewGap` failed before the change. This bug caused none of the 36 violations, since the day was cleared again later.
With the change, 1,000 random recovery histories pass, as does `faultcheck local --pair --seed 9301 --runs 2 --faults 170`, with 365 faults. Seed 9134 was not run again.
