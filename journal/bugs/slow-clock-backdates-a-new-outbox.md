# A slow clock backdated a new outbox

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** An outbox was created under a clock that was 5 hours slow, and restarted with the right time before it had reached a gateway. It claimed those 5 hours. If it replaced a lost outbox, that could hide the loss.
- **Cause.** `correctUnchecked` judged the times of an earlier process by the clock of the one that got the first reply. The end of a relay's downtime had the same fault.
- **Fix.** An unchecked time that outlasts its process counts as wrong. That replaces the saved mark of a disputed clock, which was a special case of it.
- **Cost.** The saved state equals that of a right clock and a restart 5 hours later, so both are flagged: an outbox that is installed and restarted before it reaches any gateway claims only the time since its last start.
- **Considered, not built.** Subtracting the earlier processes' uptimes from that start. It is the tight bound, but needs a commit each minute.
- **Test.** `outbox.TestOutboxThatASlowClockCreatedClaimsNoEarlierTime`
