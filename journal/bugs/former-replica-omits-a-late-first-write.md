# A former replica deleted a state that it had never listed

- **Found by** 2 of 8,000 new seeds of `simulation.TestPromisesHoldWhenPlacementsSkipMoves`.
- **Symptom.** A former replica deleted a decided version of which only one of the three owners had a copy. Another former replica still had it in both runs.
- **Cause.** The store's first write ended after the shard had moved away. The node listed such a state only if the whole shard had none, so the owners reported the shard as copied without that store.
- **Fix.** It checks the list for the store, and not for its shard.
- **Test.** `simulation.TestFormerReplicaListsAStoreWhoseFirstWriteOutlastsTheMove`
