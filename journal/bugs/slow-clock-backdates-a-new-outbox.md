# A slow clock backdates a new outbox

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** An outbox is created under a clock that is 5 hours slow, and restarts with the right time before it has reached a gateway. It claims those 5 hours. If it replaces a lost outbox, that can hide the loss.
- **Cause.** `correctUnchecked` moves `Since` only if the clock of the process that gets the first reply was wrong.
- **Considered, not built.** Moving `Since` after every restart without a reply. The saved state equals that of a right clock and a restart 5 hours later, so an outbox that is installed offline would lose its claim of those days.
- **Tests.** `outbox.TestOutboxThatASlowClockCreatedClaimsNoEarlierTime`
