# The replicas of a shard expire the union of their expired store-days

## Problem

Each replica expires hours at its own checkpoint, and expiry changes no version or digest. If the retention was lowered and raised while a replica was down, or before its checkpoint, it kept hours that the others lacked, for good.
An hourly query was answered or refused by the choice of replica, and [feed tables differed](../bugs/feed-consumers-disagree-on-expired-hours.md).

## Options

| Option | Result |
|---|---|
| Treat each day before the catalog's `first_retained_day` as expired | Not built. It hides the hours of history that is imported after the retention is raised, which is the usual reason to raise it, and those of a restored backup. It also trusts the clock of one operator's machine. |
| One rising day for each shard, exchanged among the replicas | Not built. It hides that history too. |
| Fetch the hours from a replica that has them | Not built. It loses less, but expiry is the logical OR of a store-day's parts in every reader, and only dropping a shard's day as damaged undoes it. That makes its stores unavailable. |
| **Exchange the expired store-days** | Built. The union is the join that storage already applies to an expired block, so it needs no new state on disk. |

## Rule

Every 2 s, a replica lists the days that still have hours although its own clock puts them past the chain's lowest retention ever. If there are any, it asks the shard's other replicas which stores' hours of those days have expired, and expires them in one checkpoint.
One replica's fast clock therefore spreads nothing, and a chain that has never raised its retention sends requests only until its own expiry of a day.

## Costs

- A replica that missed a mistaken low retention no longer keeps the last copy of those hours. A backup does, if all replicas of the shard are restored together; one that returns with its old disk expires them again.
- Replicas still differ until the next round after they reach each other, and beside a replica of 0.5.0. Each gives right hours or a refusal.
- After a raise, each replica sends one request for each shard and peer in each round. The pause is 20 times a round's duration, up to a minute, which also bounds the added checkpoints during an import of days past the retention.

## Tests

`expiry.TestReplicasAgreeOnExpiredHours` runs random edits, late days, checkpoints, restarts and partitions on three replicas. `TestReplicaThatMissedALowRetentionExpiresTheSameHours` in `test/feed` has real processes and PostgreSQL.
