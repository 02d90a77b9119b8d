# A forward clock jump made a relay's sales too old

- **Found by** an independent tester (a model), before the release.
- **Symptom.** The machine of a gateway and a relay jumped 40 days ahead for two hours. 112 valid sales were `too_old`.
- **Cause.** A lane takes a forward step for a possible suspension, and saved only that later time in a confirmation. The gateway limited it by its latest clock, which was the same wrong one.
- **Fix.** A confirmation's window is longer by the distance between the lane's two bounds. The gateway limits a confirmation by each of its clocks, and any of them may suit the line.
- **Considered and rejected.** Forgetting the step at any reply: after a real suspension of an offline machine, the lane would lag, and its sales would be `future_time`.
- **Test.** `gateway.TestConfirmationByAJumpedClockRejectsNoCurrentSale`, `relay.TestNoClaimCoversARefusedOrLostLine`
