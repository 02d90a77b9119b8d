# A replay accepted a misdated line that had no confirmation time

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the rule that a replayed line gets its first verdict.
- **Symptom.** A line was rejected as `future_time`, entered again under another id, and resolved. After a takeover both counted, on exact days. So did a `too_old` line.
- **Cause.** Without a confirmation time, a replay judges a line by the current clock. Outboxes of 0.5.0 and of protocol 1 have none.
- **Fix.** Such a rejection marks the day that the line states as having a source outside the lanes, so after a loss only control totals prove it. A gateway of 0.5.0 has left no mark. So an upgraded outbox sends the arrival time of each old entry as an estimate, and a repeated line that the estimate misdates makes its day unverified.
- **Considered and rejected.** Using that arrival time as the confirmation. It is by an unchecked clock: a slow one would reject valid sales, and the successor would take those rejections for resolved ones and drop them without a gap.
- **Cost.** The line still counts, on a flagged day, whose control totals then differ. A valid late sale has the same input, so the gateway cannot drop it.
- **Not covered.** A line that a gateway of 0.5.0 rejected, and that an outbox of 0.5.0 or of protocol 1 replays. Upgrading that outbox ends this.
- **Tests.** `gateway.TestReplayFlagsARejectedLineWithoutItsConfirmationTime`, `gateway.TestReplayFlagsALineThatItsEstimatedArrivalMisdates`, `outbox.TestEntryWithoutAConfirmationGivesItsArrivalAsAnEstimate`
