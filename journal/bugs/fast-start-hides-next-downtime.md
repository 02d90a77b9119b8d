# A wrong clock at one start hid a relay's later downtime or refusal

- **Found by** a developer (a model), with the randomized test of claims, in the first version of [the lane's clock](../decisions/lane-clock.md).
- **Symptom.** A relay started with a clock two days ahead, and lost power within a minute. Its next downtime began in the future, so the real one was claimed. Likewise, two full relays with different unchecked clocks found no overlap of their refusals.
- **Cause.** Only the end of a downtime was corrected. Its start, and the outages, came from unchecked clocks too.
- **Fix.** A start that follows the true time of the open is replaced by the last checked time, and a step back of the clock is saved at once. The peer's outages are compared by both clocks.
- **Wrong guess.** The test first passed 600 seeds. The relay replaced the test's clock with the system's, so no clock was wrong. Removing each rule in turn showed that.
- **What remains.** A process that never reached a gateway or its peer, with a clock that was ahead by less than the next downtime, shortens that downtime by its error.
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`
