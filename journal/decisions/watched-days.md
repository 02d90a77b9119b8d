# Watched days need control totals

## Problem

Up to 0.6.0 a day of watched files was exact unless a heuristic found a loss or a repeat. Seventeen open bugs were inputs that a
heuristic missed or mistook. A directory that lacked one till's file closed as exact and a third short. In the gateway, the heuristic
was a test for copies between a till and a watcher, which counted pairs with equal seconds and amounts against chance.

## Rule

A day needs the tills' totals if a lane with `source=files` newly claims it, is silent on it, or if it has a watched record.
The test for copies is deleted. The options below were judged by reading and by the tests in `watched_days_test.go`; none has a figure.

| Question | Options | Choice |
|---|---|---|
| Where the days are kept | In `unverified_days`, like an import's; in a set of their own | Their own. A successor gets the replay before the adopted version, so it learns only later which days were exact before the upgrade. A mark in `unverified_days` cannot be withdrawn. |
| Which days a claim marks | All from `since`; only the newly claimed time | The new time. An outbox claims from its creation, so the first option flags three correction windows at the upgrade. |
| A successor | Trust the lanes; mark the days `OUTSIDE_LANES` | The mark. Without it, a relay that returns without its directory proves a day whose files had vanished. The cost: after a takeover the window is unverified until the current day has totals and the relay has sent the others again. Each lane reply lists those days. |
| A closure without a transaction | Needs totals; needs none | None, as in a downtime. No till prints a report on it, so each week of a store that is shut on Sundays would be inexact. |
| A repeated close | Ends the gap of a `verified_day` rejection; does not | It does not with the tills' token, since a relay repeats closes by itself. A till that the totals omit would be dropped silently. |
| Earlier days that a lost refund can revise | Always two windows; only after a linked refund | Only in a store whose watched refunds have revised another day, and only watched days. The first option flags the 60 days before the upgrade, and stores whose mapping has no links. Totals that differ in refunds flag both windows in any store. |

Imports keep their own comparison, and a verified day does not reject their receipts: an import sends its totals after its transactions.

## Privacy

Two flags would have timed a basket. The current day of a store without a listed lane is flagged only once it has cells.
The day of a refund's sale is flagged only once a release has changed that day's cells.
