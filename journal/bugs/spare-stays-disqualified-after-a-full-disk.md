# A spare stayed disqualified after its disk had been full

- **Found by** the simulation, in its first runs with the real repair planner: 2 of 400 seeds.
- **Symptom.** A target's disk was full for some seconds, and its move was cancelled. No repair chose it again until it restarted, so the shard kept its dead replica.
- **Cause.** A disk counted as failing until the next successful write, and a node without shards writes nothing.
- **Fix.** On such a node, a failure counts for one minute. Other targets are preferred meanwhile.
- **Rejected.** A test write of the unchanged replica state needs no space, so it would pass at once, and the planner would choose a broken spare again and again beside an intact one.
- **A related fault.** The [list of empty stores](../decisions/majority-loss.md) added a small save after each cancelled move. Its success hid the failure, and a spare that could write only small files was chosen for ever. A save now ends only the failure of a save.
- **Tests.** `replica.TestSaveEndsOnlyTheFailureOfASave`, `replica.TestFailedWriteExpiresOnlyOnANodeWithoutShards` and `simulation.TestRepairEndsDespiteAFaultAtEachStep`.
