# A takeover applied an old lane edit to the present

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A lane had a `to` that the standby's bundle lacked, and an unrelated chain edit preceded the takeover. Its day stayed `missing_lane`, and the earlier ones unverified.
- **Cause.** The successor dated the edit at the newest revision, which the adopted writer had not seen.
- **Failed fix.** The successor guessed from the writer's gaps whether it had known a `to`. A deleted lane gave no such evidence, and a wrong guess [hid unsent sales](backdated-lane-end-hides-unsent-sales.md).
- **Fix.** [The catalog records lane edits](../decisions/lane-edits-in-the-catalog.md).
- **Tests.** `gateway.TestSuccessorDoesNotApplyAnOldEndOfALaneToThePresent`, `gateway.TestSuccessorDoesNotApplyAnOldDeletionOfALaneToThePresent`
