# A cut-off group answered under an outdated catalog

- **Found by** an independent tester (a model).
- **Symptom.** Two nodes of one group, cut off from the other four, gave a complete answer without a new store, and new sales to a revoked token. A spare beside one replica did the same, and made the feed delete a store's rows. So did a node on an old snapshot.
- **Cause.** One shard's quorum, or any peer of a spare, counted as confirmation, whether or not it had recovered.
- **Fix.** Half of the register's members, each recovered, confirm each request. See [the decision](../decisions/catalog-confirmation.md).
- **Test.** `simulation.TestNoConfirmedCatalogPredatesAnAcknowledgedEdit`, whose planted bugs are the old rules, and `cases.TestCutOffSpareAcceptsNoToken`
