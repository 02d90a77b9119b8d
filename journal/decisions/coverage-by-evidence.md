# Gaps from evidence, not from heuristics

## Problem

On c96d0c9, nine scenarios on real processes gave `is_exact: true` for a day with 0 to 59% of its sales: a till outage over midnight, a restart from a copy,
a partial replay, a gateway that was down through the late window, a till with a reset clock, a fast clock, a new store's silence, a cleared gap, and a central
restore. A day was exact unless a heuristic objected, and the replay checks had already been patched three times (gateway-restore.md). Control totals were also
an oracle: 2,399 requests found one withheld basket. The rules are in docs/concepts/coverage.md. This page has the choices inside them.

## Silence

Options were compared by reasoning, and only the chosen one was measured.

| Question | Rejected | Chosen |
|---|---|---|
| The usual count | A mean: one night event of 500 sales lists the next 8 weeks. A sum of hourly medians: it is 0 for a store with 5 baskets a day. | The median of the reference days' sums over the run's hours |
| Which days are references | Only unlisted ones: a short Sunday is listed the first time, never becomes a reference, and is listed forever. All days: the third silent Tuesday is usual. | Each day with a transaction |
| Where a run ends | At midnight: a store with 20 baskets a day is never listed. | At the next transaction |
| Where the verdict lives | Flags that are set once, and cleared by late sales | It is derived at each release from hourly counts. That takes 2.2 ms for three years, under the ingest lock (`BenchmarkFindSilentDaysInThreeYears`). |

On simulated traffic, 0 of 6,000 store-days were listed in any hourly version: 20 stores for 60 days at each of 5, 25, 100, 400 and 1,500 baskets a day.
The simulator has no holidays and no short Sundays, so a real chain needs closures or day closes for the same result.

The first version let the close that follows an import explain silence. A file that was cut at noon was then exact, so only the store's own close counts.

The rule is weaker than the old one in one place: one silent day of a store that usually has under 30 transactions is now a zero.

## Losses

Control totals are compared with the adopted cells plus the released excess, not with the replay. The first design compared the replay, and needed a second test
that the quarantine was balanced. It would also have called a day that lost nothing a mismatch. Of 300 seeds of `TestRandomRestoresWithVoids`, 244 end without a gap,
all with the right net amounts. The replay checks cleared 203, with a looser count: days without transactions could stay listed.

Verification needs refunds as well as sales, since a lost disk loses both.

One inference stays: refused history of a deleted day is no gap if its ids are exactly the deleted ones. Without it, repeating an import would list every old day.

## Wrong clocks

| Option | Why not |
|---|---|
| The gateway lists a gap whenever an aggregator's clock disagrees | One aggregator that is 60 days slow gives a third of the stores 60 gap days each. |
| The aggregator stamps an early summary | Replicas would hold different contents for one version. |
| The aggregator refuses an early delta | It stalls any simulation that advances one store before the others. |

The gateway checks itself against its last agreement with an aggregator, plus elapsed time. A manual clock, or a process that has not yet met an aggregator, has no such
reference. There, the hours that a jump skips are a silence, which is what the test on real processes exercises.

## Cleared gaps

They are reasons in `Summary.gaps`, not a new field, so an aggregator of the previous release answers `partial` and not exact. The first version had one reason.
That took a cleared storm day out of the total comparison again, so silence has its own.

## Central restore

The restore writes a gap into each stored summary. Comparisons, mirrors and store health then need no change, queries do no extra work, and the gateway's next push
ends it. Deriving it from the promised epoch would have needed the promise in every status and mirror. The cost is that a restored version has a gap which the original lacked.

## Downtime

A day that a downtime keeps open has no breakdown yet, and comparisons assumed that every day had closed an hour after its window. `Summary.overdue_days` names such days.
Rereading the code found that a corrected forward jump stayed a downtime until real time passed it, which would have kept days open for as long.

## Control totals as a probe

Remote callers get three changes a day for each date, so a replay of 30 days still fits in one. A caller who may post sales can still move the recorded total toward a
fixed guess. Such a caller can also post nine shoppers and release the basket, which docs/concepts/privacy.md already excludes.

## Size and speed

The gateway did not get smaller. The package had 4,341 lines without tests before this change and 4,373 after. Deleting the
replay checks removed `replay.go` and most of `reconcile.go`, and silence by hour, downtime, the clock check, cleared gaps and the probe limit added as much.

`storesum bench gateway`, three alternating runs on 4 cores at a load average of 25 to 50: c96d0c9 took 87,900 to 94,000 transactions a second, and this change 93,500 to 97,300.
