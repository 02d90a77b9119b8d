# Disputed clocks

A gateway has its wall clock, elapsed time, and the clock of one aggregator. When two disagree, a suspension looks like a wrong jump, and a slow aggregator like a fast gateway.
An independent tester (a model) showed three wrong results of deciding such a dispute once, at the wrong time.

| Rule | Rejected option | Cost |
|---|---|---|
| A forward jump marks the days that it skipped, at once, up to the trusted time. | Marking at the confirmation: a restart before it would need the jump on disk. | A wrong jump leaves the days until its correction unverified. |
| A jump before the first confirmation since a start also extends that restart. | None: a boot with the last saved time has no other trace. | A suspension of a store that has been offline since its start can mark further days after that start. |
| Before a claim, a disputed aggregator's clock needs a second aggregator's agreement, or a round over all. | The latest of the two clocks: a fast gateway would make gaps of future days. Refusing to claim: a chain of one would never sync. | One more connection, only while clocks disagree. |
| An adoption under a dispute extends its gap when the clocks agree. | | A replay of those days |
| A release ahead of the last agreed time is a gap at once, and an aggregator's agreement ends it. | Deferring the gap: a restart would forget the doubt. | The gateway's own status lists it while offline, and it stays after a restart. |

Both disputes outlast a restart: see [the only aggregator](../bugs/only-aggregators-clock-misdates-a-loss.md) and [two offline boots](../bugs/second-offline-boot-hides-the-first-outage.md).
