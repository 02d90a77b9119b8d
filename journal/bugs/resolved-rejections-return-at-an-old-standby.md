# Resolved rejections returned at a standby that had been active

- **Found by** an independent tester (a model), as a lead, before the release.
- **Symptom.** After a takeover, twelve rejections that had been resolved were gaps again. Whether they did depended on a race with the adoption.
- **Cause.** A successor compared only replayed lines and copies with what its predecessor had judged. An outbox continues from the cursor of a standby's old disk, so its lines were neither.
- **Fix.** Every line that a relay has confirmed is compared. The judged time ends no later than the adoption, so that a predecessor with a fast clock hides no new rejection.
- **Test.** `gateway.TestResolvedRejectionDoesNotReturnAtAStandbyWithOldCursors`
