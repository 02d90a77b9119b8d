# A new bundle hid a deleted lane

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A lane was deleted while its store was offline, and a gateway started on an empty disk with the new bundle. That lane's unsent sales were missing without a flag.
- **Cause.** A gateway found edits only by comparing two catalogs, and this one had seen only the second.
- **Fix.** [The catalog records lane edits](../decisions/lane-edits-in-the-catalog.md).
- **Test.** `gateway.TestSuccessorWithANewBundleFlagsTheDayOfADeletedLane`
