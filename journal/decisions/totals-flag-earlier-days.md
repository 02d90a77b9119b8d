# Totals that differ in refunds flag the earlier days

## Problem

A returns desk dropped 12 returns. The control totals made their day a gap, and [the day of their sales stayed exact](../bugs/mismatched-refund-leaves-sale-day-exact.md). Totals do not name the originals.

## Rule

Totals whose refunds or voids have differed since they were sent make the two correction windows before their day unverified, until they agree in those. A day with a missing lane or an unfinished replay is left to those rules.
A successor [derives the flags from the mismatch](../bugs/takeover-forgets-missing-refunds.md), and [the upgrade](../bugs/upgrade-ignores-missing-refunds.md) from stored totals with more refunds than the gateway has.

## Options

| Option | Result |
|---|---|
| Flag only behind a downtime or an unverified day | The [earlier rule](../bugs/dropped-refund-leaves-sale-day-exact.md). It missed a till that cannot reach a running gateway. |
| Flag for any differing refunds | Failed 5 of the recovery model's 100 seeds. A refund after the close outdates the totals, and shows no loss. |
| Flag only if the totals have more refunds | Rejected. A remote caller could search for a withheld refund by that sign. Only the upgrade uses it, which no caller can repeat. |
| Exempt a day with a rejection | Built first, and [wrong](../bugs/rejection-hides-a-missing-refund.md). |
| Count each transaction that `footfall` does not explain as a void | Built first. [One missing sale flagged two windows](../bugs/missing-sale-flags-two-windows.md). Its fix [missed a tie](../bugs/missing-return-equal-to-a-void.md), which now counts as a difference in refunds. |
| Pass the flags to a successor as `OUTSIDE_LANES` | Built first. That caveat is permanent, so [corrected totals flagged two windows after a takeover](../bugs/corrected-totals-flag-a-window-after-a-takeover.md). |
| **Flag while refunds have differed since the totals were sent** | Built. |

## Cost

Mistyped refunds flag two windows until they are corrected, also after a clearing. So do two or more missing sales, in totals with `transaction_count` and without `footfall`. After an offline takeover, so does any mismatch until its totals are sent again.

A takeover still loses the flags of a cleared mismatch, and of [one that changes offline](../bugs/takeover-forgets-refunds-of-a-changed-mismatch.md).
