# A disk from when the chain had one replica answered and acked alone (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** Version 5 after 16, and acks that no majority had, until the next `cluster apply`.
- **Cause.** The old catalog needs no peer, messages of a newer revision were ignored, and readiness survived a new catalog.
- **Fix.** Invariant R3 in `replica/outdated.go`, and the catalog request of [the address bug](bug-outdated-node-never-gets-catalog.md). A sole replica whose catalog lists other aggregators also waits until a majority of them has answered under that catalog. That assumes that they do not all lack the newer one.
- **Open.** A disk whose catalog lists no other aggregator answers if none reaches it within 0.7 s of its start, until one does. No fix is possible: until a message arrives, its disk, bundle and inputs equal those of a restart in a chain that still has one node, which must answer. A longer delay only moves the limit. A mark outside the data directory is in the machine's snapshot too, and a wait for each store's gateway would make every offline store unavailable.
- **Cost.** With one replica a shard, a start waits for a majority of the aggregators, so for the other of two; `status` names them. A sole replica is ready 0.75 s after its start, and briefly unready when its shard gains a replica. With several nodes and one replica a shard, a node that has heard of a newer catalog serves nothing until it has it.
- **Tried and rejected.** Making every node unready at a higher revision: one node that dies after announcing a revision would stop the chain, and quorums of several nodes are safe under an old catalog anyway.
- **Test.** `links.TestDiskOfSingleReplicaChainCatchesUpBeforeItAnswers`, `simulation.TestDiskOfAnyEarlierRevisionCatchesUp`, `simulation.TestIsolatedDiskOfSoleReplicaAnswersNothing`, `simulation.TestSoleReplicaWaitsOnlyForAMajorityOfAggregators`; `links.TestIsolatedDiskOfSingleAggregatorChainAnswersNothing`, expected to fail
