# Replacing a node that held no shard reported success

- **Found by** an independent tester (a model).
- **Symptom.** A replacement that had never started was replaced. Nothing moved, and two copies remained.
- **Cause.** The plan accepted an old node without shards.
- **Fix.** It is refused, unless the new node has shards, as on a rerun.
- **Cost.** None.
- **Test.** `operator.TestReplacementOfANodeWithoutShardsIsRefused`
