# Relays claimed time in which they refused sales or were suspended

- **Found by** an independent tester (a model).
- **Symptom.** Without `tills_retry`, two full outboxes answered 503, or both relays were stopped for 65 s. The days were exact, with 78% and 75% of their sales.
- **Cause.** Only a start recorded a downtime.
- **Fix.** A refusal, or 30 s without progress, is an outage. A relay omits it from its claims until it has compared it with its peer's. Only the overlap stays a downtime, so one relay's pause flags nothing.
- **Tried and rejected.** Detecting a suspension by a step of the gateway's time: at a takeover between two clocks that differ, both relays would see one.
- **Cost.** A forward step of the wall clock [can be a downtime](clock-step-makes-relay-downtime.md).
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`, `relay.TestFaultsOfOneRelayOrOfItsClockFlagNothing`
