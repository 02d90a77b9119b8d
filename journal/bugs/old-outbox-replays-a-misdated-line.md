# An outbox of 0.5.0 replays a line that a gateway of 0.5.0 rejected

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A line is rejected as `future_time`, entered again under another id, and resolved. The gateway is upgraded. After a takeover both lines count, on exact days.
- **Cause.** The [fix for such lines](replay-accepts-unconfirmed-misdated-line.md) needs a mark by the rejecting gateway, or an arrival time from the outbox. Here neither exists, so the replay equals that of a valid sale which the lost gateway had not sent.
- **Considered, not built.** Flagging each closed day to which a replay without arrival times adds a sale. That would flag clean takeovers with such outboxes.
- **Tests.** `gateway.TestReplayWithoutArrivalTimesFlagsAMisdatedLine`. It adds the line to the outbox alone, and runs no program of 0.5.0.
