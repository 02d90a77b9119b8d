# A downtime and a first day are exact only on evidence

- **Problem.** A script killed a gateway for 50 trading minutes, and the tills did not retry. The day was exact without those sales. Five marked tests showed the same for first days, or a false gap for a whole one.
- **Cause.** Both were judged by silence, against the usual trade of other days. A gateway gets the same bytes from a store that lost sales and from one that never made them.

| Option | Result |
|---|---|
| Lower the threshold of silence | Rejected by argument: each threshold misses a shorter loss ([journal](../bugs/coverage.md#outage-without-whole-hour)). |
| Mark the clock's existing downtimes | They begin at one minute. After a long stop without a connection, the step also falls at the confirmation, days after the stop, so it names the wrong days. |
| Mark from the saved time to the wall clock | A clock that is a year ahead would mark a year of future days. |
| Mark from the saved time to the wall clock's start, but never past the trusted time | Chosen. Each day is marked before it is released. |
| Apply `tills_retry` when answering | Rejected: setting it today would make last month's outage exact. The gateway applies it when it marks. |

- **First days.** The comparison with later days is deleted. The earliest day is always marked. Marking only that day fails when one receipt of the previous evening arrives first, so the time before the first arrival counts as a downtime. After an import, the day of the first live transaction is marked too.
- **Durability.** Every commit marks first, because any commit can replace the saved time, and a second crash would then hide the downtime.
- **Failed.** A checkpoint at the first transaction, to save the mark, rewrote the rejected file during ingest, which a test forbids. Recovery now derives that mark from the log.
- **Costs.** Without `tills_retry` or control totals, each restart, an upgrade included, leaves a day inexact, or two if it follows midnight by less than the release delay. No range with a store's first day is exact before its totals arrive. If days arrive in descending order, each is marked.
- **Not covered.** A till that cannot reach a running gateway: `gateway.TestOutageOfUnderAnHourIsAGap` is still expected to fail. Silence still adds its gaps.
- **Tests.** `gateway.TestDowntimeIsUnverifiedUntilControlTotalsAgree`, `gateway.TestDowntimeFollowsTheSystemClock`, `gateway.TestOnlyControlTotalsVerifyAFirstDay`
