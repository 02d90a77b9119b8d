# How often a remote caller can compare control totals

A comparison tells whether a guess equals a total that includes withheld sales. A till needs one after it has sent a missing sale.

| Option | Result |
|---|---|
| A repeat is free while the day is unchanged, and otherwise counts | The refusal then shows that the day has changed, which times late sales. |
| Every repeat counts as a change | Retries would use up the changes, and get 409. |
| No repeat compares | A till that resends a sale waits up to an hour for its day. |
| **3 repeats a day compare, and later ones return the last verdict** | Chosen. No count depends on a transaction, and no retry is refused. |

A release that a remote caller causes may start a mismatch, so that no day looks verified wrongly. It ends one only on the days that it has counted.

A repeat with totals past the limit runs such a release too. At first it ran none, and [denied a new mismatch](../bugs/repeated-close-denied-a-mismatch.md). It gives no further guess, since a mismatch that it starts lasts until the hourly release.

What remains: 6 guesses a day for each date, and one at each hourly release. Each close with totals runs a release, so a caller can still time a late sale by sending totals.
The cost: after the limit, or a remote settle, a resolved mismatch stays a gap until the next hourly release.
