# replace-aggregator could not resume after an automatic repair

- **Found by** an independent tester (a model).
- **Symptom.** The repair finished first, the command asked for a rerun, and the rerun said that the old node holds no shard.
- **Cause.** The plan only substituted the new id for the old one, which no shard had any more.
- **Fix.** For a node that a repair has replaced, the command rebalances, which frees the spare.
- **Test.** `operator.TestReplacementTakesOverFromAnAutomaticRepair`
- **An incomplete first fix.** That test gave the planner a catalog that still had the dead node, and one run of the reproduction passed. Run eight times, it failed five: when the repair ends during the command, the rerun's catalog has dropped the drained node, and the command deleted its entry in `Placement.Replaced` before planning. The entry now stays until the change ends. Eight of eight runs pass, three of them through the rerun (`operator.TestReplacementResumesAfterTheRepairHasEnded`). A race needs more than one run.
