# A sign-off that had ended at one gateway still held at the other

- **Found by** an independent tester (a model).
- **Symptom.** A till signed off for a week at A. While the store was offline and B active, it sold and signed off again. A took over, and reported 60,000 of 120,000 cents as exact.
- **Cause.** Only an adoption discarded claims, and B had never written to the aggregators.
- **Fix.** Each gateway reports until when it was active. A sign-off ends if the peer was active after it, or did not answer at the activation. This also covers two gateways that were active at once.
- **Tried and rejected.** Ending every sign-off at each start of a paired gateway: a store that switches both machines off at night would flag a kiosk's whole absence.
- **Cost.** A paired gateway that starts while its peer is down lists signed-off lanes as missing until they report.
- **Test.** `gateway.TestActivationEndsTheSignOffsThatThePeerMayHaveSeenEnd`, `gateway.TestPeerThatWasActiveAtTheSameTimeUncoversSignedOffDays`
