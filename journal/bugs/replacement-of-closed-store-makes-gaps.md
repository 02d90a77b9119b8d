# Replacing a closed store's gateway made gaps of every later day

- **Found by** an independent tester (a model).
- **Symptom.** The chain's answers were partial from `closed` until the replacement.
- **Cause.** The loss ran to the new gateway's start.
- **Fix.** A summary states the closed date once its writer refuses later transactions and has none. The successor ends the loss there.
- **Rejected.** Always ending at `closed`: a gateway that had not learned the date can have confirmed later returns. Comparing chain revisions: the replacement itself makes a new one.
- **Test.** `gateway.TestLossEndsAtTheClosedDateThatTheLostGatewayKnew`
