# A repair of very large amounts was refused for good

- **Found by** an independent tester (a model).
- **Symptom.** "The store's absolute values sum to more than ..." after a damaged day.
- **Cause.** The dropped day stayed in the sum, and the repair added it again.
- **Fix.** The stored sum is an upper bound. Before it refuses a delta, it is computed from the cells, which also heals old checkpoints.
- **Cost.** Such a delta reads the store's history.
- **Tried and rejected.** Computing it at each drop would read the history of the whole shard.
- **Test.** `storage.TestRepairOfLargeAmountsIsAccepted`
