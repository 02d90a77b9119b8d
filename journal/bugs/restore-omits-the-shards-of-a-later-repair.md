# A restore omitted the shards that a later repair had moved to the node

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** After repairs since the backup, the new replicas restored "0 stores" with no error, and then started under their bundles' placement. After two repairs only one replica had the backup, which now counts as [a majority's loss](../decisions/majority-loss.md), so retired stores stayed unavailable. After three, none had it.
- **Cause.** `restore` selected shards by the signed placement alone.
- **Fix.** It also copies those of the placement that the aggregator will take from its bundle. One that turns out to be another node's is handed over as usual.
- **Test.** `cases.TestRestoreCopiesTheShardsOfTheBundlesPlacement`.
