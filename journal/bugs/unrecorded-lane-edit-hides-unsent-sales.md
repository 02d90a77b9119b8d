# A lane edit by the command of 0.5.0 hid unsent sales

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** That command deleted a lane while the store was offline, and a standby with the new bundle took over. The lane's unsent sales were missing, and their day was exact.
- **Cause.** The edit has no [record in the catalog](../decisions/lane-edits-in-the-catalog.md), and the successor never had the earlier list of lanes.
- **Fix.** The summary has a checksum of the writer's lanes. If the recorded edits do not lead back to it, the successor applies the removal of an unknown lane. A writer of 0.5.0 has no checksum, so there any unseen revision counts.
- **Considered and rejected.** Counting any unseen revision for every writer: each edit of the chain before a takeover would flag. Refusing such an edit at the aggregators: it can precede their upgrade.
- **Cost.** 6 bytes in each summary of a store with lanes. If the chain was edited after the last version of a gateway of 0.5.0 with lanes, its successor needs control totals for the correction window.
- **Tests.** `gateway.TestSuccessorWithANewBundleFlagsAnUnrecordedLaneDeletion`, `gateway.TestTakeoverFlagsNothingIfTheWritersLanesAreKnown`
