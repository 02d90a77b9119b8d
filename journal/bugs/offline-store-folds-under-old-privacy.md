# An offline store sent cells under its old privacy settings

- **Found by** an independent tester (a model). `min_shoppers` was raised to 50 while a store was offline. At its reconnection it sent cells of 12 shoppers, all of sales that followed the edit.
  The same held for the removal of `anonymous_baskets: distinct`, and for `refund_detail: day`.
- **Causes.** A fold was final once it was saved, because the gateway could not tell which versions had left. And a reconnecting gateway sent its push together with its `hello`, before the new catalog arrived.
- **Fix.** The gateway records each send durably, and can [undo the releases since](../decisions/refolding-unsent-releases.md). With such releases it waits for the aggregator's catalog before it pushes.
- **Earlier attempts.** Two readings built nothing. The first rejected a second fold, since it can differ from the first by one basket; that holds only for versions that may have left.
  The second proposed to merge cells, which cannot restore a count of shoppers.
- **Wrong guess.** I first took the fix to be local to the gateway's engine, and the marked test would have agreed. Only the sync client's code showed that the push precedes the catalog.
- **What remains.** A cell that may have left keeps its settings: one whose push the outage interrupted, one that 0.5.0 folded, and one from before a rebuild. The gateway's state is the same whether or not an aggregator saw it.
- **Tests.** `gateway.TestOfflineStoreSendsNoCellUnderARaisedThreshold`, `gateway.TestEachCellMeetsTheSettingsOfItsFirstSend` (randomized), `gateway.TestReleasesThatMayHaveLeftAreNotFoldedAgain`,
  the others of `offline_privacy_test.go`, and `cases.TestReconnectingGatewayReadsTheCatalogBeforeItsPush` on real processes.
