# Adding aggregators and stores in one edit deadlocked

- **Found by** an independent tester (a model).
- **Symptom.** With no fault, `add-aggregator` failed after 30 s, wrote no bundle, and left chain-wide queries at 503.
- **Cause.** New shards went to the new nodes, which became members of the register before they could run.
- **Fix.** They go only to nodes that hold shards, with fewer replicas if need be, and move afterward.
- **Test.** `chainfile.TestNewShardsAreOnlyOnNodesThatHoldShards`
