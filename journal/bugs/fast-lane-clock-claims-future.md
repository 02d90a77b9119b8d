# A relay with a fast clock claimed time that had not come

- **Found by** two independent testers (models).
- **Symptom.** With a clock a day ahead, the relay was cut off and lost its only copy of 20 sales. The day was exact, with 60,000 of 80,000 cents.
- **Cause.** Any claim that ended in the future was a sign-off. The peer also took the start of a loss from the fast clock.
- **Fix.** A sign-off is explicit, and every other claim ends at the gateway's clock. The peer witnesses no later than its own time. See [the lane's clock](../decisions/lane-clock.md).
- **Tried and rejected.** A limit at the gateway alone flagged the partition, but not the later loss of the disk.
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`, `lane.TestOnlyASignOffCoversTimeAfterTheGatewaysClock`
