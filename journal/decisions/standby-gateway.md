# The standby gateway, and what it may fold

A dead store machine stopped the store's releases until someone replaced it. Two machines have no majority, and the store may be offline, so no election can be safe.
It need not be: the aggregators' epochs admit one writer, and the outboxes supply any gateway. The election only keeps adoptions rare.

## Cold or warm

| Option | Result |
|---|---|
| Warm: both gateways record, and one syncs. | Not built. It saves the replay, 8.3 s for a large store ([measured here](lane-cursors.md#cost)), for which no till waits. But it never gets an ack, so it could never delete raw data. |
| Cold: the standby has not opened its directory. | Chosen. A takeover is a restart, and stepping down is a clean stop, so the engine has no new state. |

The default timeout is 2 minutes, since a reboot should not cause an adoption, which takes the categories of the held-back sales. For the same reason the disk with the higher epoch wins a tie.
A fenced gateway that cannot reach its peer backs off fourfold, or the two would alternate at each timeout. The role is served from a cached state, because an adoption holds the engine's lock for seconds and would look like silence.

## The span that cannot be folded

An aggregator can see a push that it never saves. If a successor folds the same hour with one more basket, the difference is that basket. So those sales must leave in a day total.

| Bound | Span | Objection |
|---|---|---|
| The successor's start, as without lanes | The whole offline period | Unsound with two running gateways: the old one can fold later hours, and push them before it learns that it is fenced. |
| An empty push before each release | Up to the successor's claim, so again the whole offline period | It also compares two machines' clocks. |
| Each version leases the next hour. | One hour at every takeover | It still needs an announcement after an offline period. |
| A majority saves `announced_through` before the cells are sent. | Nothing, unless the loss falls between the two pushes | One more push and checkpoint for each release with cells, only in stores with lanes. Chosen. |

Only the last was built, and its cost to the aggregators was not measured. The histories compare each hourly cell in any push, saved or not, with every earlier value.
Without the announcement, 6 of 60 seeds show a difference of too few shoppers; with it, none of 1,000. `TestTakeoverWhileOfflineKeepsTheCellsOfUnsentDays` gets the same cells as with no fault.

An announcement cannot be numbered before its release: offline releases accumulate, and a number that was sent must never get other content. So it reuses the reserved versions of partial pushes.
It is skipped over a restored backup, where only a real push shows a fork, and no successor trusts that state's time.

## Remaining cost

Sales up to the adopted `recorded_through` that were not yet in a cell lose their hour and category: the reserve, the withheld remainders, and those of the release's grace period.
The successor cannot tell them from released ones.
