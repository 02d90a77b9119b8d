# A lane edit by the command of 0.5.0 hides unsent sales

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** That command deletes a lane while the store is offline, and a standby with the new bundle takes over. The lane's unsent sales are missing, and their day is exact.
- **Cause.** The edit has no [record in the catalog](../decisions/lane-edits-in-the-catalog.md), and the successor never had the earlier list of lanes.
- **Considered, not built.** Flagging the open days whenever the adopted version has an older revision and the catalog has no record. Any edit of the chain before a takeover would then flag, since a store whose lanes never changed has no record either.
- **Tests.** `gateway.TestSuccessorWithANewBundleFlagsAnUnrecordedLaneDeletion`. It removes the record from a current catalog.
