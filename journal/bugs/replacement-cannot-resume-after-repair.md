# replace-aggregator could not resume after an automatic repair

- **Found by** an independent tester (a model).
- **Symptom.** The repair finished first, the command asked for a rerun, and the rerun said that the old node holds no shard.
- **Cause.** The plan only substituted the new id for the old one, which no shard had any more.
- **Fix.** For a node that a repair has replaced, the command rebalances, which frees the spare.
- **Test.** `operator.TestReplacementTakesOverFromAnAutomaticRepair`
