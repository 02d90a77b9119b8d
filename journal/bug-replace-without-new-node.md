# `replace-aggregator` succeeded without the new node

- **Found by** an independent tester (a model).
- **Symptom.** With the addresses kept, it deleted a replica and exited with 0.
- **Cause.** The departing node passed the new one's barrier, since no call checked who answered.
- **Fix.** Catalog and barrier calls check the node id, and an address of a departing node is refused unless that is lost.
- **Cost.** One more request for each such call.
- **Test.** `cases.TestReplacementAggregatorCannotTakeTheAddressOfARunningOne`
