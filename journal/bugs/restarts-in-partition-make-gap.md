# Relays that restarted in turn during a partition made a gap

- **Found by** an independent tester (a model), before the release.
- **Symptom.** One relay ran at all times and every clock was right, yet the day was `missing_lane`.
- **Cause.** A relay suspected a downtime from the later of both stops. The peer's stop followed its own start, which the correction of the clock took as proof that the clock had been wrong.
- **Fix.** If the peer stopped later, a relay suspects only its own downtime, which counts only if its clock proves wrong.
- **Also found.** New seeds of the randomized test restarted both relays twice without a gateway, once with a slow clock. That relay's downtime ended before it began, so there was no overlap, and a refused sale was covered. Such an end is now ignored. A clock that is slow by less than the downtime still shortens it, if that process never reaches a gateway.
- **Test.** `relay.TestRestartsInTurnDuringAPartitionFlagNothing`, `relay.TestNoClaimCoversARefusedOrLostLine`
