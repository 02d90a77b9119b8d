# A takeover applied an old lane edit to the present

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A lane had a `to` that the standby's bundle lacked, and an unrelated chain edit preceded the takeover. Its day stayed `missing_lane`, and the earlier ones unverified.
- **Cause.** The successor dated the edit at the newest revision, which the adopted writer had not seen.
- **Fix.** The successor keeps the last revision in which it saw the previous lanes. A writer with a later one may have known the edit. A lane's `to` is then not applied again, if it precedes that writer's open day and the writer missed no lane on that day.
- **Still open.** A deleted lane gives no such evidence, so its false gap stays. Undoing the rule would hide that lane's unsent sales. A full fix needs the revision of a store's last lane edit in the catalog.
- **Cost.** If a backdated `to` was really unknown to the writer, that lane's unsent sales from after its `to` get no flag.
- **Test.** `gateway.TestSuccessorDoesNotApplyAnOldEndOfALaneToThePresent`, `gateway.TestSuccessorDoesNotApplyAnOldDeletionOfALaneToThePresent` (open)
