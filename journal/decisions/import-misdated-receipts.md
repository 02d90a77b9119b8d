# Which period of an import is misdated

**Problem.** Pauses of over a year divide an import into periods, and the latest was taken for the right one, since a reset
clock is in the past. One receipt with a later year then got all of an older export rejected, and was itself recorded.

| Option | 40 good receipts, and 1 dated 18 months later | 10 good, and 80 after a reset to 2000 |
|---|---|---|
| The latest period | 40 good ones rejected | Right |
| The largest period | Right | 10 good ones rejected, and 80 recorded in 2000 |
| The latest period with over a tenth of the largest's receipts (chosen) | Right | Right |

The tenth is the ratio by which the CSV reader already calls rows rare. A file that is over 90% on a reset clock is read as
one that is wholly so, which was never noticed without the store's `opened` date. Its days are unverified, and totals refuse its true day.
