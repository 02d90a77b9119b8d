# Lanes prove only what they deliver

**Problem.** Independent testers (models) showed that a takeover deleted imported returns centrally (36,000 cents became 0, exact). A lane's claim
counted as proof of the whole day, although imports, resubmissions, removed lanes and direct sales reach no listed outbox.

**Rule.** A day with any such source has the caveat `OUTSIDE_LANES` for good. Lanes neither prove it after a loss nor end its unverified mark.

| Option | Result |
|---|---|
| Compare counts of refunds too | Needed as a second guard, but blind to an import that was never acked. |
| Send imports through an outbox | The importer needs the gateway's replies and listings, and history would outlast an outbox's retention. |
| A new summary field | A gateway of 0.5.0 that takes over would drop it. It keeps a caveat of an unknown kind. |
| An unconditional caveat | I built that first. `mayOmitUnboundedRows` takes an unconditional caveat of any kind for hidden rows, also in 0.5.0, so hourly answers would have lost exactness. It is conditional, with the range limit of an unconditional one. |
| Wait for a central ack of the mark | It blocks every offline import. |
| Wait for an ack or for the outboxes' [copies](doubts-in-outboxes.md) (chosen) | Offline, the first batch of a day waits for a heartbeat of each relay, up to 10 s. With no aggregator and no outbox, it gets 503. |

History whose transactions are all recorded marks nothing, so checking the tills' journal against a store with lanes costs no later takeover its exactness.

**Edits.** The gateway saves its lanes and compares them at each commit, because a hook in `SetCatalog` misses a start with a newer bundle.
The marks of edits are kept apart until an adoption. A former active gateway that returns with an old catalog sees every day of its standby time
as lacking the removed lane; the writer that knew the edit has the better record, and replaces it.

**Costs.** After a takeover, a marked day needs its source and its totals again, and the earlier days of the window stay unverified with it.
Removing a lane makes the current day a gap unless the lane has signed off. The mark has no count and no time.

**Left open.** A successor applies its last edit to an adopted version of an earlier revision. If its bundle already has the edit, it cannot know of the deleted lane. It keeps that version's
`missing_lane` gaps, but takes the remaining lanes as proof of the other days.
