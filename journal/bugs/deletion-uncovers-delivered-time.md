# An early deletion left a hole in the coverage of delivered time

- **Found by** a developer (a model), through the randomized test of a full disk, and an independent tester (a model), with a full outbox that deleted what it had just delivered before it could claim it.
- **Symptom.** A gateway that had every line lacked one second of the claim, so the day would have been `missing_lane`.
- **Cause.** A claim started after the last deleted line. That time is rounded up, and follows a line that is dated ahead, so it can be later than the previous claim.
- **Fix.** A connection trims its claims only by what was deleted before its first batch or its last restart. The gateway has received everything since.
- **What remains.** The hole can still appear if the connection breaks between the delivery and the deletion. It is a false flag.
- **Test.** `outbox.TestDeletionUncoversNothingAtAConnectedGateway`
