# An outbox of 0.5.0 replays a line that a gateway of 0.5.0 rejected

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A line is rejected as `future_time`, entered again under another id, and resolved. The gateway is upgraded. After a takeover both lines count, on exact days.
- **Cause.** The [fix for such lines](replay-accepts-unconfirmed-misdated-line.md) needs a mark by the rejecting gateway, or an arrival time from the outbox. Here neither exists, so the replay equals that of a valid sale which the lost gateway had not sent.
- **Fix.** An outbox has its lines in the order of their arrival. A line is suspect if it is dated over 24 hours after the timely lines before it, or over a correction window before any. Its day becomes unverified if the adopted version had it whole, and the replay adds a sale or a refund.
  A day that was open or flagged has no such comparison. It becomes unverified if a timely line follows the suspect ones, as the corrected line does.
- **Considered and rejected.** Flagging each closed day to which such a replay adds a sale. That would flag every late upload that a clean takeover recovers.
- **Failed first.** With every day made suspect, 2 of 100 failover seeds got a false flag. Both were days at the start of the replay, with the void of a negative sale that it lacks. Refunds are now compared only where the replay has their originals. Making an outbox's first line suspect flagged late sales of a store's first day.
- **Cost.** The line still counts, under the flag, which control totals confirm as a mismatch. After a closure of over 24 hours, all later lines of that replay are suspect, so a late upload that the takeover recovers flags its day. The cursor records of such lanes are larger.
- **Limit.** The order is a heuristic that only adds flags. It does not notice a line that was dated 24 to 48 hours ahead if the line before it was ahead too.
- **Tests.** `gateway.TestReplayWithoutArrivalTimesFlagsAMisdatedLine`, `gateway.TestReplayWithoutArrivalTimesFlagsOnlyTheDaysOfMisdatedLines`. They add the line to the outbox alone, and run no program of 0.5.0.
