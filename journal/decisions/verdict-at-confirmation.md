# A lane's line is judged at its confirmation

**Problem.** Each delivery judged a line by its own clock. Sales that were rejected as `future_time` and entered again were accepted by a replay
two days later, and counted twice (195,000 cents for 180,000). Rejections were dated by the delivery, and a peer's late copies were `too_old`.

**Rule.** Each line carries the time and the correction window of its confirmation, and the lane that confirmed it. Those decide `future_time` and
`too_old`, and the days of the gap. That verdict precedes a conflict, since a correction can take the id before a copy of the misdated line arrives.

A repeated rejection is not listed again if this disk has the origin's claim of that second, or if the adopted version shows that its writer
had the line and no longer a gap for it.

| Option | Result |
|---|---|
| Use the outbox entry's retention time | It is raised to the line's own time, by up to 24 hours. The sales still doubled. |
| Keep the rejected ids at the gateway | They are lost with it, which is when a replay happens. |
| Treat every old copy as a duplicate | A stopped relay's days are `missing_lane`, where an old line may be new. |
| Drop any line whose confirmation a claim covers | A relay that returns to a snapshot can claim too much, and its peer's copies then restore the sales. Only lines that would be rejected are dropped. |
| Suppress repeated rejections of every lane | A till can confirm a line during its sign-off, so its claim does not show that the line was delivered. Only relays qualify. |

**Costs.** A conflict depends on the order of the lanes, so a replay still lists it again. Lines that an earlier release has saved keep the old rules.
