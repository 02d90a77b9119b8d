# Store health and gap clearing from the centre

**Problem.** A store's software, certificate and gaps were visible only on its own port, which is behind NAT.

| Where health travels | Verdict |
|---|---|
| In the replicated summary | Durable for free, but a heartbeat would be a version, and each push would carry the bytes. Not built. |
| A periodic call of its own | Another handshake for each store. Not built. |
| In `hello`, once for each connection | Chosen. Pushes and acks are unchanged. Aggregators gossip the contacts, because the local minimum expiry would alert on a store that has moved to a peer and renewed there. |

Only a `hello` counts as contact, and it is shown to the minute, so the list does not time sales. `GET /v1/stores` for 2,400 stores that had not yet connected took
16 ms and 7.5 kB compressed, on three local aggregators.

| How a gap is cleared | Verdict |
|---|---|
| A range in the catalog, or a queue | Reaches offline stores, but can clear a later gap that the operator never saw: a silently complete day. The page cannot write the catalog either. |
| A message on the open stream | Chosen. The gateway stays the only writer. A store that never connects again keeps its gaps. |

The first guess was to call the gateway's existing `ClearGaps`. That lists the days with late sales since the last run as withheld, so an aggregator could have polled it to
time one late sale. The central form acts only on published gaps, and lists exactly those days as withheld until the next run.

## A mistyped store id

The end-to-end test found that the rule "a removed store at version 0 is expected nowhere" was too narrow. If a gateway had started under the wrong id, all past days kept
a `before_recording` gap. The rule is now "has recorded nothing". That still failed between midnight and the day close: an empty gateway listed yesterday as withheld, and the aggregator took
that for its first recorded day.
