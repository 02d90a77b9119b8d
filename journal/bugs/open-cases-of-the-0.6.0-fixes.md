# Cases that the fixes of 0.6.0 left open

- **Found by** the authors of those fixes (models), by reading their rules. Each test below was written afterwards, and is expected to fail. No further fix was tried.
- **Control** is the change that made the test pass in one run, which confirms the cause.

| Test | Cause | Control |
|---|---|---|
| `gateway.TestSuccessorFlagsUnsentSalesAfterABackdatedEndOfTheirLane` | The catalog lacks the revision of a lane edit, so the successor assumes that the lost writer knew it. | No unrelated revision before the edit |
| `gateway.TestRestoreOfBothTiersFlagsALostImportIntoAClosure` | A restore unverifies no closure without raw data. | No closure |
| `gateway.TestVoidOfARemovedConflictBeyondTheIDLimitKeepsTheFirstSale` | A full `RemovedConflicts` drops an id without a mark. | One id fewer |
| `gateway.TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas` | On an open day, a cancellation counts as a possible refund. | No cancellation |
| `gateway.TestPendingBasketWithAnUnreadableShopperIDDoesNotCountUnderIgnore` | `selectCounted` runs when the basket is added, not at the release. | `ignore` from the start |
| `relay.TestShortSuspensionOfAVirtualMachineFlagsTheRefusedSale` | `isPause` takes a wall clock step under a minute for a correction. | 70 s |
| `relay.TestForwardClockStepOfBothRelaysFlagsNothing` | It takes a longer one for a suspension. No threshold fixes both. | 45 s |
| `uplink.TestFencedGatewayReportsRejectedHistoryBeforeTheWindow` | The report is one range, and omits dates before the window. | Not run |
| `links.TestCutOffAggregatorAcksNoPushOfARevokedGateway` | Hellos need a confirmed catalog, and pushes do not. | Not run |
| `importer.TestResentSaleOfAnUnmarkedImportCountsOnce`, `importer.TestTillsVoidOfAnUnmarkedImportFlagsItsDay` | Records of 0.5.0 do not say that their ids are derived. | Not run |
| `importer.TestExportOfASimilarlyNamedStoreAddsNoSales` | Store values match without leading zeros, and a bundle has no other store's id. | Not run |
| `importer.TestImportsMarkDoesNotNameTheSaleOfABacklogReturn` | A refund that is dated before an unverified import is taken for a part of it. | Not run |
| `watch.TestContentThatIsTruncatedBetweenTwoListingsIsAGap` | Both listings show an empty file. | Not run |
| `watch.TestRotationOfAJournalWithOnlyOmittedReceiptsMakesNoGap` | Omitted receipts leave no marker by which to recognize a copy. | Not run |
| `storesum.TestRelayRestartsWithADamagedBundleCatalog` | A relay keeps no signed catalog to start from. | Its first start |

The clocks of a `synctest` bubble cannot diverge, so the two relay tests pass a wall clock step to `isPause` and apply its verdict.
The first version of the conflict test passed, because day 0 was unverified as the store's first day.
