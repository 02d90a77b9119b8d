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

| Kind | Steps |
|---|---|
| Inputs | Sales, returns, exchanges, voids, malformed and misdated lines with or without a correction, conflicts, imports (whole, cut, refused, with a return), totals, clearings, settles, a lane's deletion and return, and a watched journal's rotations, repeats and losses |
| Faults with a current copy | Power loss, a kill within a write, failed writes at either machine |
| Other faults | Empty and old disks, log damage, WAN and lane outages, lost messages and folds, a lane's power loss or empty disk, the till's clock, empty and old aggregators, both tiers at once |

The default run has 32 seeds. A seed costs about 0.6 s of CPU on a loaded machine, since property 2 runs it twice.

## Determinism

Outbox ids and the shopper key are random, and cannot be seeded in parallel tests. So nothing may depend on a byte count.

| Tried | Result | Now |
|---|---|---|
| Log damage at a random offset | The two runs lost other records. | It strikes the record of a chosen transaction. |
| Power loss within a write | The standby can complete the interrupted sync. Both states are valid, but fold differently. | A fault within a write is a kill. Power fails only between requests. |
| A failing write beside a running stream | The stream ends and drops its queue, so the scheduler chose the standby's state. 3 of 160 seeds differed. My first guess, that write counts vary, was wrong. | The stream is flushed before the failure. |
| Lanes that connect freely | Their order was the scheduler's. | Each is connected only for its turn. |

The third row matters for the transport: a standby that lacks an unconfirmed tail closed a day one release later than a restart did. No figure was wrong.

## Planted bugs

Five bugs between the components run with the tests, at least one for each property. These were planted in the product's source:

| Bug | Seeds that fail |
|---|---|
| The mirror sends no file sync; no directory sync | 20 of 32 each |
| A claim's end is ignored | 4 of 64 |
| A watched day needs no totals | 1 of 64, after I made lost receipts more frequent. None of 32 before. |
| `MarkUnverified` sets no `UnverifiedDays` | **None** of 32. Other marks may cover the same days; I did not check. |
| A rejected refund flags no original | **None** of 32 to 64, in four variants. Three left another path that flags it. The fourth is unexplained. |
| No announcements | **None** of 64, even with the step `lost_fold` |

So `test/recovery` kept all five runners. With the [mirror](gateway-mirror.md#deleting-lane-recovery), the histories of its failover runner went. The others have inputs that the model lacks.

## Findings

It found two bugs, whose histories in `testdata` pass since the deletion of lane recovery. A loss of both tiers after a lane's deletion gave a wrong exact day. An old disk made a false mismatch of a deleted day with a resubmitted conflict, in about 1 of 500 seeds.
The other failures were the model's. Its operator sent totals over a correction window after a loss, which the manual forbids, and did not repeat totals that a later void had outdated. It misdated a line while the gateway's manual clock was still on the previous day, and expected a rejected import to count.
The last large run had 600 new seeds, 2,782 takeovers and 120,376 checks of an exact day. Its only failures were those two. The 2,000 seeds of the design have not been run.

## Not covered

- Stores without lanes, two active gateways, and `pairing`. The model decides each takeover itself.
- A gateway's system clock and its jumps, since the clock is manual. A till's clock is covered only against that one.
- A pair of relays, old disks of lanes, and the outboxes' retention.
- Edits of the window, categories or privacy, removals, resolutions, and stored data of earlier releases.
- Watched CSV, POSLog and totals files, which the watcher's own model has.
- Property 4 excuses two windows before each permanent loss and one after, and every day up to a loss of both tiers.

## After the deletion of lane recovery

Of 1,000 new seeds, 13 failed. In 11 the model was wrong: it lost the central state and then the disks in one step, which is a documented disclosure, or it synced between a delivery and its release.
Two remain, and fail before the deletion too. In seed 1549, `settle` releases an open hour in a lost push, and later sales fold that hour again. In seed 1661, a resubmitted conflict conflicts again after two damaged logs, and its day stays flagged.
Another 1,000 seeds had three failures, whose shrunk histories also fail before the deletion. Seed 3041 is like 1661. In 3242 and 3330, an import's sale is too old and its day is cleared, so its return counts on its own day, where the oracle does not expect it.
In those two the oracle was wrong, since a return of an unrecorded sale is unlinked. Seeds 1549 and 3041 are in `testdata/known_bugs`. Neither has a wrong exact figure. Seed 1661 passed when it was run again; I did not trace why.
