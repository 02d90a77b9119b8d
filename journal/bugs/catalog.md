# Bugs: Catalog and cluster commands

## Accepted epoch outlives promise

**An accepted loss was a gap for good once its promise was lost.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** After a later start on empty disks, every day of an intact gateway had a `restored_backup` gap.
- **Cause.** The gateway wrote in an epoch below the accepted one. This was a fault of the new field.
- **Fix.** Replicas promise at least the catalog's accepted epoch.
- **Cost.** None.
- **Test.** `cases.TestGatewayEndsAnAcceptedLossAfterThePromiseIsLost`

## Accepted loss of empty state

**The accepted loss of a deleted store without a state was exact.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** The answer had 258,112 of 505,565 cents and no gap.
- **Cause.** A gap needs a summary, and a removed store without one is expected on no day.
- **Fix.** Accepting the loss sets `has_history`.
- **Cost.** A mistyped id that was not revoked before the backup makes past totals partial until [its days are cleared](coverage.md#stateless-store-cannot-be-cleared).
- **Test.** `cases.TestAcceptedLossOfARemovedStoreWithoutAStateIsPartial`

## Apply erases history mark

**After a loss of all disks, `cluster apply` hid a deleted store.**

- **Found by** an independent tester (a model).
- **Symptom.** The answer was exact with 130,189 of 255,659 cents.
- **Cause.** The command compared with the old bundles, took the store for newly removed, and assigned `has_history` from the empty aggregators.
- **Fix.** The mark is only ever set. A store that is first deleted after such a loss has no version. The manual's `--confirm-removal` says that it has synced, so the flag sets the mark, unless the edit adds a store and may therefore correct an id.
  That includes a store which the old bundles' catalog lacks.
  Each aggregator also records in its bundle which stores have synced, and reports those that it has lost. Their removal sets the mark without the flag.
- **Open.** If the bundles' records are lost too, then without the flag, or beside a new store, the output directory, the chain file and the aggregators equal those of a mistyped id or of a store that was listed by mistake, whose removal must leave no trace.
- **Cost.** A store that never synced, and is deleted with the flag in an edit that adds none, keeps its days partial. Each aggregator reads its stores' versions once a second, and writes its bundle when a store first syncs.
- **Tried and rejected.** Marking every removal: a mistyped id would make all past totals partial for good. Taking the flag alone: scripts that always pass it could no longer correct an id.
- **Test.** `cases.TestInstalledBundlesShowThatARemovedStoreHadSynced`, `cases.TestStoreRemovedWithoutSalesLeavesNoTraceAfterALoss`, `cases.TestRemovedStoreThatTheOldBundlesLackIsExpected`, `cases.TestRemovedStoreStaysExpectedAfterALossAndApply`, `cases.TestStoreRemovedAfterALossIsExpected`, `operator.TestConfirmedCorrectionOfAnIDLeavesNoTrace`; `cases.TestStoreRemovedAfterALossWithoutConfirmationIsExpected`, expected to fail
- **Later.** [A redesign](../decisions/stale-chain-files.md) replaced these rules, and the tests above lost their expected failures.

## Cells precede catalog

**A returning store's cells arrived before it had the new catalog.**

- **Found by** an independent tester (a model). On a link that failed during the download, an added category had 75,964 of 169,237 cents, with equal bounds, and was exact.
- **Cause.** A gateway pushes at once on a new connection, and only the version after it has installed the catalog has the caveat.
- **Fix.** An aggregator refuses a push from before the last change of products, calendars or time zone rules. It knows that revision only while it runs, so after a start it requires its current one.
- **Rejected.** Refusing every earlier revision would restart a slow upload at each step of a shard's move. Waiting for the catalog at the gateway adds a round trip to every failover.
- **Cost.** A store that returns after such an edit may upload its backlog twice, and reconnects once.
- **Test.** `links.TestPushFromBeforeACalendarChangeWaitsForTheCatalog`, `aggregator.TestOnlyAnEditOfProductsOrCalendarsOutdatesAPush`

## Deleted offline store

**Deleting an offline store made its trading days exact.**

- **Found by** an independent tester (a model).
- **Symptom.** Half of the confirmed sales were missing, with no signal.
- **Cause.** A removed store without released sales was expected on no day, even if it had synced.
- **Fix.** It is behind from its last release to its removal.
- **Cost.** None.
- **Tried and rejected.** `has_history` for any version: a mistyped id whose gateway had connected would make all earlier days partial.
- **Test.** `cases.TestDeletedStoreThatHasSyncedIsBehind`

## Full disk and new catalog

**A node that could not save a catalog refused queries and passed `/readyz`.**

- **Found by** an independent tester (a model).
- **Symptom.** After an edit, 5 of 5 queries got 503, and `status` blamed the healthy peers.
- **Cause.** Readiness ignored that the peers had moved to another catalog.
- **Fix.** A node that knows of a newer revision and has lost a quorum is not ready, and names no peer.
- **Cost.** It still answers no query until it has space. The other nodes do.
- **Tried and rejected.** Using the catalog without saving it: the WAL could then hold stores that the next start's catalog lacks.
- **Test.** `links.TestNodeThatCannotSaveTheCatalogIsNotServing`

## Future opened unlocks time zone

**A future `opened` date unlocked the time zone of past days.**

- **Found by** an independent tester (a model).
- **Symptom.** Three edits moved `utc_hour` by six hours, in an exact answer.
- **Cause.** The compiler took the previous `opened` for the first day with cells.
- **Fix.** `cluster` commands also check the store's first recorded day on the aggregators.
- **Cost.** Such an edit needs a quorum for that store.
- **Test.** `cases.TestFutureOpenedDateUnlocksNoTimeZone`

## Init after a central loss

**An edit by `init` after a central loss reuses a revision, or hides a removed store.**

- **Found by** an independent tester (a model). On an older output directory, `init` reused revision 2, and a gateway of da09e67 reported one category as another. A store that `init` removed was missing from an exact answer.
- **Cause:** Only the aggregators know of a loss, and `init` also works while they are down.
- **No fix was built;** both were found late. Rejected by reading: a jump at the next `cluster apply` comes after a running gateway has synced, and a jump at every `init` without a running chain changes ordinary revisions. Coverage would have to read each node's `stores.json`, so nodes could answer differently.
- **Test:** `cases.TestInitAfterALossReusesNoRevision` and `cases.TestStoreThatInitRemovesAfterALossIsExpected`, expected to fail
- **Later.** [A redesign](../decisions/stale-chain-files.md) replaced these rules, and the tests above lost their expected failures.

## Init removal without history

**A store that `init` removed was never expected again.**

- **Found by** an independent tester (a model).
- **Symptom.** After a loss of all central disks, the answer was exact with half of the sales.
- **Cause.** `has_history` was set only for a removal that the installed catalog lacked.
- **Fix.** Each `cluster apply` sets it for every removed store with sales. Another tester showed that no `apply` need follow, so `init` now asks a running chain itself, and checks the calendars too.
- **Cost.** If the chain refuses the directory's new operator token, `init` marks each store that it removes. With every aggregator down, it marks none.
- **Tried and rejected.** Setting it in `init` without asking: a store that is deleted before the first start would make every answer partial.
- **Test.** `cases.TestStoreThatInitRemovedIsExpectedAfterApply`, `cases.TestStoreThatInitRemovedIsExpectedAfterALoss`, `cases.TestInitWithANewOperatorTokenMarksARemovedStore`

## Init skips cutoff check

**A rerun of `init` cut off nodes of an earlier release without confirmation.**

- **Found by** a model's reading of the code, and reproduced.
- **Symptom.** `init` wrote a catalog that the running nodes could not read, where `cluster apply` refuses. Any later command, or a new bundle, would spread it.
- **Cause.** Only the commands that edit the catalog on a running chain checked its readers.
- **Fix.** If the format rises and an aggregator responds, `init` runs the same check, and has `--confirm-cutoff`.
- **Cost.** Such a rerun dials the aggregators. With none running it checks nothing, since it must work before the first start.
- **Test.** `cases.TestInitThatWouldCutOffANodeNeedsConfirmation`, `cases.TestInitRaisesTheFormatOfAChainThatDoesNotRun`

## Interrupted address change

**An interrupted address change could not resume.**

- **Found by** an independent tester (a model).
- **Symptom.** The rerun dialled only the new address, and the next step stranded the gateways.
- **Cause.** The old address was only in the catalog that the first run had replaced.
- **Fix.** It is saved beside the catalog until a node has the revision.
- **Cost.** One more file in the output directory, during the change.
- **Test.** `operator.TestInterruptedAddressChangeResumesAtTheOldAddress`

## Kept state counts as retired

**A state that a backup had kept was taken for a retired store's last.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** A backup of empty aggregators, and a restore of it, gave an exact answer with 383,582 of 505,565 cents.
- **Cause.** The backup paired the new catalog, which revoked the store, with the earlier state.
- **Fix.** Such a state is saved with the promise of a restore.
- **Cost.** After any new revocation, that applies to every lost store. Restore the last backup that succeeded to avoid it.
- **Test.** `cases.TestStateThatABackupKeptIsNotTakenForFinal`

## List flag drops later lines

**A list flag kept only its first line.**

An independent tester (a model) found it. `--store "$(cat stores.txt)"` gave one store's total as complete, and `--compare-days 010` compared with 8 days earlier.

- **Cause:** pflag reads one CSV record of a list, and detects the base of an integer.
- **Fix:** Query flags and export parameters read every record, and only decimal integers.
- **Cost:** None.
- **Test:** `TestListKeepsEveryLine`, `TestNumbersAreDecimal`

## Newer bundle stops start on full disk

**A newer bundle stopped a start on a full disk.**

- **Found by** an independent tester (a model). The gateway exited with 1.
- **Cause.** The newer catalog could not be saved.
- **Fix.** The gateway keeps its saved catalog, and receives the newer one when it has space.
- **Cost.** None.
- **Test.** `catalogfile.TestLoadOrKeepReturnsTheSavedCatalogIfTheNewerOneCannotBeSaved`

## Null closure list

**A closure with an emptied list closed every store.**

- **Found by** an independent tester (a model).
- **Symptom.** `stores:` with no item hid an offline store in an exact answer.
- **Cause.** The decoder takes a null value for an absent key.
- **Fix.** A null `stores`, `regions` or `weekdays` is an error.
- **Cost.** None.
- **Test.** `chain.TestClosureListWithoutAValueIsAnError`

## Older output directory omits a store

**After a restore, an older output directory omits a later store from exact answers.**

- **Found by** an independent tester (a model) of the revision's jump.
- **Cause.** Coverage expects only the catalog's stores. Gateways with a lost revision are refused, which keeps answers partial, but even an unedited `cluster apply` jumped and admitted them.
- **Fix, in part.** The command names each store that the aggregators' bundles record and the catalog lacks, and an unedited catalog then keeps its revision. `operator.TestUneditedCatalogWithoutALostStoreDoesNotJump`
- **Open.** After an edit, answers are exact without the store until its addition is repeated. Refusing that edit would block the documented steps, which repeat the lost edits one at a time. `cases.TestStoreThatAnOlderOutputDirectoryOmitsIsExpected`, expected to fail
- **Later.** [A redesign](../decisions/signed-catalog.md) replaced these rules, and the tests above lost their expected failures.

## Older output directory swaps categories

**After a restore with an older output directory, one category was reported as another (partly open).**

- **Found by** two independent testers (models).
- **Symptom.** Kefir was reported as apples, exact, while `status` and `verify` passed. Moves in another order reported one department's sales under another.
  A gateway that was ahead took no edit, so a new category was an exact 0.
- **Cause.** The older directory reused revisions and codes, and both sides compared only revision numbers.
- **Fix.**
  - `hello` carries the count of the gateway's products, a digest of their ids, and one of the members that each folded one had when its code was allocated. An aggregator refuses each request unless its own products match.
  - While a store is restored or lost, or a gateway has reported a higher revision than the directory's, the next revision is the Unix time in milliseconds.
    Every gateway then receives that catalog and checks its codes, and a push of a skipped revision is refused. That covers earlier releases, which send no digest.
  - A gateway with a higher revision is refused until then, if its store is restored or has no state.
  - A gateway requires only the codes that its data uses. Otherwise the jump would cut it off at once for a lost region, shard move or revocation. It keeps recording beside a bundle with other codes.
- **Cost.** Three optional fields in `hello`, and two in the status. Revisions have 13 digits after such an edit. A gateway with a new category cannot use a replica that lacks it yet.
- **Tried and rejected.**
  - Only a check at the gateway: it gets no catalog of a lower or equal revision, and its first push precedes the welcome.
  - Ending the stream at a wrong digest. The compilers of 7c8327c and c96d0c9 added moved categories to a folded product, so a gateway with one of their older catalogs must still receive the newer one.
  - Continuing above the highest reported revision: offline gateways report none, and one false report could exhaust the numbers.
- **Open.**
  - With no backup, no bundle's record of the stores and no gateway connected, the chain equals a new one, and its next revision may be one that a gateway has. The digest then protects only the products, and only of current gateways.
    `cases.TestGatewayWithAReusedRevisionIsRefusedUntilApply`
  - A lost move that is not repeated keeps every gateway from syncing. Its cells use folded products that only the gateways' catalogs define. Those have no signature, so adopting one would let
    one store define codes for the chain, and cut off the others. No such fix was built; the operator repeats the move. `cases.TestGatewaySyncsAfterALostMoveOfACategory`
  - A third tester found that lost stores must be added again in their original order too, which the manual now says.
  - That tester also found that earlier releases allocate no code when a category is [listed again](coverage.md#offline-store-new-category), so repeating their edits shifts later codes. The allocation stays, since it ends a silent wrong answer and this stall is reported. `cases.TestRepeatedRelistingOfAnEarlierReleaseKeepsTheProductCodes`
- **Test.** `cases.TestGatewayWithOtherCategoryCodesIsRefused`, `cases.TestEarlierGatewayWithOtherCategoryCodesIsRefused`, `cases.TestGatewayThatIsAheadOfAnOlderOutputDirectoryGetsItsEdits`,
  `cases.TestGatewayThatIsAheadOfEmptyAggregatorsIsRefusedUntilApply`, `cases.TestInstalledBundlesKeepARevisionFromBeingReused`, `cases.TestGatewaySyncsAfterALostRegion`, `chain.TestProductDigestsTellFoldedProductsApart`
- **Later.** [A redesign](../decisions/signed-catalog.md) replaced these rules, and the tests above lost their expected failures.

## Outdated node never gets catalog

**A node that was down while its peers changed address never rejoined.**

- **Found by** an independent tester (a model).
- **Symptom.** Revision 1 and not ready after 45 s, although both peers reached it.
- **Cause.** A catalog was sent only in reply to a message, and the node could send none.
- **Fix.** The node ends the peer's live stream with `OUT_OF_RANGE`, and the peer then sends its catalog. Transfers are accepted from any aggregator of the chain that is not revoked.
- **Cost.** No format change. Both ends need this release.
- **Tried and rejected.** Sending the catalog to every silent peer: it would compete with repairs on a poor link.
- **Test.** `links.TestNodeThatReachesNoPeerGetsTheCatalog`

## Oversized catalog is committed

**`cluster apply` committed a catalog that no command could read.**

- **Found by** an independent tester (a model).
- **Symptom.** With 2,400 stores and 440 chain-wide closures, every later command failed, `revoke` and `backup` included.
- **Cause.** Only the decoder had the limits on size and list entries.
- **Fix.** A commit decodes what it is about to write, and changes nothing if that fails.
- **Cost.** One more decoding for each revision.
- **Test.** `pki.TestCatalogThatNoReaderAcceptsIsNotCommitted`

## Peer catalog is not resumed

**A catalog did not resume between aggregators.**

- **Found by** an independent tester (a model).
- **Symptom.** Behind a link with resets, a node never got a 53 KB catalog.
- **Cause.** It went as one message on the live queue, again each second.
- **Fix.** A catalog over 12 KiB is a resumable transfer, queued once.
- **Cost.** It can wait behind queued repairs.
- **Test.** `links.TestCatalogResumesBetweenAggregators`

## Region change alters past closures

**A store's move to another region changed its past closures.**

An independent tester (a model) found it. A store with a till outage moved into a region that had closed for a blizzard on that day, and its gap became a complete, exact zero.

- **Cause:** The compiler resolved a closure's `regions` by each store's current region, also for past days.
- **Fix:** The catalog records a store's former regions. A past day is closed only if each region that the store may have had was closed. Anything else is a gap, which the closure's `stores` ends.
  The previous catalog alone is not enough, since the next edit cannot tell a moved store from a closure that was added late.
- **What failed:** My first fix gave past days the former region's closures. Another tester showed that the correction of a mistyped region then kept the wrong ones, and that a renamed region lost all of its own.
  My second took every deleted region for a renamed one, and a third tester showed that a merge then hid outages again.
  Refusing the change was rejected: a reorganisation would have had to rewrite each past regional holiday as a list of stores.
- **Cost:** Catalog format 5, only after such a change in a chain with regional closures. A corrected store must be added to its true region's past closures. A change that an earlier release applied is not known.
- **Test:** `TestChangeOfRegionKeepsOnlyThePastClosuresOfBothRegions`

## Removal after accepted loss

**A store that is removed after its loss was accepted is not expected.**

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** A store traded only after the backup. After a restore, `clear-gaps` and its removal, the answer was complete and exact with 130,189 of 255,659 cents.
- **Cause.** Accepting a loss sets `has_history` only for a store that is already removed. A later removal finds no sales, and ignores `accepted_epoch`.
- **Fix.** A removed store with an `accepted_epoch` has history.
- **Cost.** Past totals of such a store stay partial, as in the other order.
- **Test.** `cases.TestStoreRemovedAfterItsLossWasAcceptedIsExpected`

## Removed store cannot return

**A store that was deleted before a start-hour change could not be listed again.**

- **Found by** an independent tester (a model).
- **Symptom.** `apply` said to keep the old start hour, which the chain file cannot do for one store.
- **Cause.** A removed store's calendar misses later changes, and the check of past days included those after its removal.
- **Fix.** A difference that starts after its last day is accepted, unless the aggregators have sales that it would move.
- **Cost.** None. A removed store that kept trading over the change is still refused.
- **Test.** `chain.TestStoreIsListedAgainAfterAStartHourChange`

## Replace without new node

**`replace-aggregator` succeeded without the new node.**

- **Found by** an independent tester (a model).
- **Symptom.** With the addresses kept, it deleted a replica and exited with 0.
- **Cause.** The departing node passed the new one's barrier, since no call checked who answered.
- **Fix.** Catalog and barrier calls check the node id, and an address of a departing node is refused unless that is lost.
- **Cost.** One more request for each such call.
- **Test.** `cases.TestReplacementAggregatorCannotTakeTheAddressOfARunningOne`

## Replacement without shards

**Replacing a node that held no shard reported success.**

- **Found by** an independent tester (a model).
- **Symptom.** A replacement that had never started was replaced. Nothing moved, and two copies remained.
- **Cause.** The plan accepted an old node without shards.
- **Fix.** It is refused, unless the new node has shards, as on a rerun.
- **Cost.** None.
- **Test.** `operator.TestReplacementOfANodeWithoutShardsIsRefused`

## Restore refuses catalog of backup

**`restore` could not read the backup's own catalog.**

- **Found by** an independent tester (a model).
- **Symptom.** With the output directory lost, no remaining `catalog.json` was accepted.
- **Cause.** A backup's catalog has its hash in the manifest, and `--catalog` read only the checksummed envelope.
- **Fix.** `--catalog` reads a file beside a manifest as part of that backup. The restored data directory then has a copy that an output directory accepts.
- **Cost.** None. The flag stays required, since a backup's catalog can lack a revocation.
- **Test.** `cases.TestRestoreTakesTheCatalogOfTheBackup`

## Stale output directory overrides intact aggregators

**A stale output directory overrode intact aggregators.**

- **Found by** an independent tester (a model), before the revision jump was released.
- **Symptom:** One aggregator ran on an empty disk while two intact ones were down. A rename from an old output directory reached every node, and lowered `min_shoppers` from 20 to 10.
- **Cause:** The revision jumped on the evidence of the responding nodes alone, and so outranked the silent nodes' catalog.
- **Fix:** A jump needs a response from every aggregator that is not declared lost. In doubt, an edit of the chain file is refused, unless it changes only aggregators.
- **Cost:** While a store is restored or lost and an aggregator is down, the current directory's edits are refused too. A recovering node beside a ready one causes no refusal.
- **Rejected:** A majority as proof: two empty nodes can run beside an intact one that is down.
- **Open:** In doubt, other commands take the consecutive revision, which a gateway may have. A refusal would block a revocation or a dead node's replacement.
  `operator.TestRevocationBesideASilentNodeReusesNoRevision`, expected to fail.
- **Test:** `operator.TestEditIsRefusedWhileACentralLossIsUnproven`, `operator.TestRevocationDoesNotJumpWhileACentralLossIsUnproven`
- **Later.** [A redesign](../decisions/catalog-register.md) replaced these rules, and the tests above lost their expected failures.

## Status omits stalled transfers

**`status` passed while a node's bulk data did not arrive.**

- **Found by** an independent tester (a model).
- **Symptom.** On a path that passed probes and stalled at large writes, every node looked healthy, although no backlog or repair of that node arrived.
- **Cause.** A peer's health was only its replies to probes, which have their own connection.
- **Fix.** The sender reports `transfer_stalled` for a responsive peer that has received no fragment of its waiting messages for 10 s. `status` names both nodes, and exits with 1.
- **Cost.** None. A path that nothing has used yet is not reported.
- **Tried and rejected.** Judging at the receiver: it cannot tell a lost repair from a slow read, and knows nothing of a lost forward.
- **Test.** `links.TestStatusNamesPeerThatBulkDataDoesNotReach`, `links.TestSlowTransferIsNotStalled`, `inspect.TestStatusNamesBothEndsOfAStalledTransfer`

## Status passes without write quorum

**`status` passed while two of three disks refused writes.**

- **Found by** an independent tester (a model).
- **Symptom.** Exit status 0, and no store got an ack.
- **Cause.** No field of the status reported a failed write.
- **Fix.** `disk_failing` does, and `status` counts the node as unhealthy.
- **Cost.** The flag stays until the next write succeeds.
- **Test.** `cases.TestStatusNamesAFullDisk`

## Two catalogs with one revision

**No command ended two catalogs with one revision.**

- **Found by** an independent tester (a model).
- **Symptom.** Every node gave 503, and `apply` refused both directories.
- **Cause.** Any difference under one revision counted as a stale directory.
- **Fix.** If some node has the directory's catalog, and the next revision can descend from the other too, the command publishes that revision.
- **Cost.** The other side's edit is replaced, and the command says so. The fork itself is not prevented.
- **Tried and rejected.** Requiring a majority for each command would block the edits that repair a cluster.
- **Test.** `operator.TestApplyEndsTwoCatalogsWithOneRevision`, `operator.TestApplyDoesNotUndoTheRevocationOfAFork`

## Unopened store blocks edits

**After a restore, a store without a gateway blocks edits during an outage.**

- **Found by** an independent tester (a model) of the [refusal of unproven losses](#stale-output-directory-overrides-intact-aggregators).
- **Cause.** A store that has not opened stays `restored`, and a closed one without a backup stays lost. Either is taken for a current loss, so an edit needs every aggregator.
- **Not fixed.** The refusal stays, since a jump could lower the privacy settings. No narrower rule was tried. Starting or replacing the aggregator ends it.
- **Test.** `cases.TestUnopenedStoreBlocksNoEditAfterARestore`, expected to fail
- **Later.** [A redesign](../decisions/catalog-register.md) replaced these rules, and the tests above lost their expected failures.

## Unready aggregators reuse a revision

**A revision was reused while one empty aggregator was still down.**

- **Found by** an independent tester (a model). With two of three aggregators back on empty disks, an older output directory reused revision 2, and a gateway of da09e67 reported kefir as apples.
- **Cause:** `lost_stores` counted only on a ready node, and empty nodes are not ready until all replicas run.
- **Fix:** An edit of the chain file is refused while a node has lost stores and none is ready.
- **Failed attempt:** A jump if every responding node had lost stores. It [overrode intact nodes](#stale-output-directory-overrides-intact-aggregators). Another tester also showed that one reinstalled bundle, which lists no lost store, disabled it.
- **Test:** `operator.TestEditIsRefusedWhileACentralLossIsUnproven`

## Verify omits replica group

**`verify` ignored the stores of omitted aggregators.**

- **Found by** an independent tester (a model).
- **Symptom.** It passed although a whole replica group had lost its data.
- **Cause.** It checked only the stores that the given nodes hold.
- **Fix.** It takes the list of stores from a query.
- **Cost.** One query in each round.
- **Test.** `cases.TestVerifyNamesTheStoresOfAnOmittedReplicaGroup`

## Edit conflicts with itself

**A command whose commit had no reply could fail on its own edit.**

- **Found by** a rebalance to 48 aggregators on 5 cores, which blamed "another command or an automatic repair".
- **Cause.** The next read of the record found no quorum, and returned an unconfirmed one that had the proposal. The edit then ran again over it. A new token was committed, and its secret never shown.
- **Fix.** After a proposal over a confirmed record, the command only reads until a quorum decides it, for up to 30 s.
- **Test.** `operator.TestEditWhoseReplyIsLostWaitsForTheQuorumToReturn`
