# After a restore, an aggregator of the third release answered exact

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** In a cluster with such a node, every node answered from the backup with no gap.
- **Cause.** The first fix had replaced the gap in the restored summary by a promise, which that release ignores. I had assumed that nobody restores during an upgrade.
- **Fix.** A restore writes both. Current nodes still derive the gap from the promise, so an old disk cannot drop it.
- **Cost.** Until all nodes are upgraded, versions fall as they did in that release.
- **Test.** `cases.TestEarlierAggregatorListsARestoredStoreAsAGap`
