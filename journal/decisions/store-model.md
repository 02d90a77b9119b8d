# One randomized model of a store

## Problem

The five runners of `test/recovery` and the watcher's model each have some inputs and some faults, and imitate the outboxes. Bugs were where two of them meet. None runs `vfs/mirror`.

## Design

`test/store` runs a real gateway behind its HTTP handler, a real mirror, a till's outbox, two relays and optionally a watcher, in a `synctest` bubble. A history is a list of steps, and each seed draws them from a random subset of all inputs and faults.
`-shrink` prints a minimal history as JSON, and `testdata` replays such files. The tills, the oracle and the checks of a version moved to `test/store/storetest`, which `test/recovery` uses too.

| Property | Violation |
|---|---|
| 1. An exact day equals the journal on both refund bases, and no day has a sale twice. | `wrong_sales`, `wrong_refunds`, `wrong_refunds_paid`, `sale_counts_twice` |
| 2. Takeovers give the cells and flags of restarts, after every step. | `takeover_differs_from_restart` |
| 3. No two versions differ by too few shoppers, and no two pushes of an hour do, saved or lost. | `too_few_shoppers`, `second_fold` |
| 4. After true totals each day is exact, unless it is near a permanent loss or a clearing. | `flag_after_true_totals` |
| 5. Ordinary inputs and faults leave no flag, without any totals unless files are watched. | `ordinary_day_flagged` |
