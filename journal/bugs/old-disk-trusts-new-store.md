# An old disk took a written store for new and empty

- **Found by** an independent tester (a model).
- **Symptom.** Of five nodes, two missed the edit that added a shard, and a replica of it booted from an earlier image beside them. It then answered version 0.
- **Cause.** Being ready for its other shards made it assume that its catalog had been current.
- **Fix.** Only a node whose catalog is recovered trusts a new store. See [the decision](../decisions/catalog-confirmation.md).
- **Test.** `replica.TestNodeWithAnUnrecoveredCatalogTrustsNoNewStore`
