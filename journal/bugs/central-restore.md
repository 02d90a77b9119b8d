# Bugs: Central backup and restore

## Backup stops at missing file

**One missing file failed every later backup.**

- **Found by** an independent tester (a model).
- **Symptom.** Three runs exited with 1.
- **Cause.** The hard link failed before the scrub could drop the day.
- **Fix.** A missing segment is left to the scrub, like a damaged one.
- **Cost.** None.
- **Test.** `cases.TestBackupFetchesAMissingSegmentAgain`

## Backup while writes wait

**`backup` failed while writes waited.**

- **Found by** an independent tester (a model).
- **Symptom.** Queries succeeded, and the backup failed after `--wait`.
- **Cause.** A replica read its newest durable state, and dropped it unless that was visible.
- **Fix.** It reads the visible state.
- **Cost.** None.
- **Test.** `cases.TestBackupSucceedsWhileWritesWait`

## Claims look like restore

**An earlier gateway's repeated claims looked like a restore.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** A gateway of the third release with a full disk claimed 2,000 epochs in a minute, and its store became unavailable.
- **Cause.** Each retry got a new epoch, and the distance to the state is the mark of a restore.
- **Fix.** An unused epoch is granted again to the same claimant.
- **Cost.** A store whose promise that release has already run up is unavailable from the upgrade until its gateway writes.
- **Tried and rejected.** Refusing claims near the threshold: the gateway could then never write.
- **Test.** `cases.TestRepeatedClaimsUseOneEpoch`

## Failed recovery starts restore

**A disk error at a grant made an intact gateway restore.**

- **Found by** the developers (models), by reading the uses of `HasVersion`, and reproduced in a unit test. The current day became a false `gateway_replaced` gap.
- **Cause.** `HasVersion` is false while the data directory cannot be opened, and the protocol took that for an old disk.
- **Fix.** `needsRestore` first reads the saved epoch, which returns that error. The grant is applied again later.
- **Test.** `gateway.TestFailedRecoveryAtAGrantStartsNoRestore`

## Partial restore splits answers

**Restoring some aggregators made all disagree about intact shards.**

- **Found by** an independent tester (a model).
- **Symptom.** Of five nodes, three answered exact and two `partial`, at one version.
- **Cause.** The restore edited the summaries of every shard of a node, with no new head.
- **Fix.** The promise reaches the other replicas, so all refuse alike. See [the restore of versions](#versions-fall-after-restore). An aggregator then ends the sessions of the store, since an idle gateway would learn of the promise only at its next release.
- **Cost.** An offline store of an intact shard is unavailable too: a restore cannot know that the shard's other replicas are intact.
- **Test.** `cases.TestConnectedGatewayEndsARestoreOfAnotherReplicaAtOnce`

## Restart reports a finished restore

**A restarted aggregator reported a finished restore, so the chain revision jumped.**

- **Found by** the fault checker, with seeds 503 and 510, before any release had it. An edit made revision 1799475232220 of revision 6, although every store had synced since the restore.
- **Cause:** After a start no state is visible yet, so each store that was ever restored counted in `restored_store_count`. `lost_stores` was up to a second old, so it had the same effect after an empty disk had caught up.
- **Fix:** The status confirms both on the disk, after it has read the node's readiness. The checker is unchanged.
- **Cost:** One lookup in memory for each reported store.
- **Test:** `cases.TestRestartAfterAFinishedRestoreReportsNoRestoredStore`, `cases.TestRecoveredEmptyDiskReportsNoLostStore`

## Restore fences forked gateway

**A restore fences a running gateway that started on an old disk.**

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** The store's only gateway was fenced, and queries that selected the store got 503.
- **Cause.** The backup's epoch is above the gateway's, and the first recorded day is the same. Only a push shows a fork, and `applyGrant` fences the gateway before it sends one.
- **Fix.** The gateway compares the hour through which it last held the store with the backup's. It is superseded if that is earlier. Only within one hour do the histories decide, as before.
- **Cost.** A superseded gateway with a fast clock, or one that empty aggregators have acked since, wins if it reconnects first. The other's days are then gaps.
- **Test.** `cases.TestRunningGatewayOnAnOldDiskAdoptsTheRestoredHistory`

## Restore fences new history

**A restore fenced a running gateway with a new history.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** The store stayed unavailable, and `clear-gaps` accepted nothing.
- **Cause.** The backup's epoch was above the gateway's, which looked like a later writer.
- **Fix.** A restored state makes the gateway claim again, and it adopts another history in place of being fenced by it. `clear-gaps` accepts a loss whether or not a gateway is connected.
- **Cost.** None.
- **Test.** `cases.TestRunningGatewayWithANewHistoryAdoptsTheRestoredOne`

## Restore gap of closed store

**A restore gave a closed store no gap.**

- **Found by** an independent tester (a model).
- **Symptom.** Late sales that were acked after the backup were missing from a complete, exact answer.
- **Cause.** The restore assumed that a closed store has no later version.
- **Fix.** Only a revocation before the backup proves that. See [the restore of versions](#versions-fall-after-restore).
- **Cost.** None.
- **Test.** `cases.TestRestoredStoreWithPastClosedDateIsUnavailable`

## Restore hides second gateway

**After a restore, the winner's reconnect removed a `second_gateway` gap.**

- **Found by** an independent tester (a model).
- **Symptom.** A day was exact with 60,000 of 100,000 cents.
- **Cause.** Reports were numbered from the backup's generation, so the winner's later generation seemed to include them.
- **Fix.** While a store is restored, a report starts 2,000 generations later.
- **Cost.** None.
- **Tried and rejected.** The promised epoch as the generation: it changes with each claim, and a later generation replaces confirmed dates.
- **Test.** `replica.TestReportAfterARestoreIsNotTakenForAdopted`

## Restore on earlier aggregator

**After a restore, an aggregator of the third release answered exact.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** In a cluster with such a node, every node answered from the backup with no gap.
- **Cause.** The first fix had replaced the gap in the restored summary by a promise, which that release ignores. I had assumed that nobody restores during an upgrade.
- **Fix.** A restore writes both. Current nodes still derive the gap from the promise, so an old disk cannot drop it.
- **Cost.** Until all nodes are upgraded, versions fall as they did in that release.
- **Test.** `cases.TestEarlierAggregatorListsARestoredStoreAsAGap`

## Restore over message limit

**A history over 128 MiB could never be restored.**

- **Found by** an independent tester (a model). The replacement gateway never synced.
- **Cause.** The aggregator sent all days in one message.
- **Fix.** A reply ends after 32 MiB. Gateways, the previous release's too, already ask for the days that still differ. That alone failed, because the first push then held every adopted day. A push over 64 MiB is now sent without its blocks, and the replica's manifest selects the days that differ.
- **Limit.** For the other direction, see [resend-over-message-limit](replication.md#resend-over-message-limit).
- **Cost.** The gateway decodes the received days again in each round.
- **Test.** `storage.TestDeltaPrefixesTransferAHistoryInBoundedMessages`, `uplink.TestRestoreCollectsOneDayFromEachReply`, `uplink.TestOversizedPushAsksForTheManifestFirst`

## Restores exceed memory budget

**Simultaneous restores had no memory budget.**

- **Found by** an independent tester (a model).
- **Symptom.** 120 gateways on empty disks and slow links took an aggregator from 480 to 1,516 MiB, under a limit of
  512.
- **Cause.** The reads were limited, but each state then stayed in memory until it was sent.
- **Fix.** States being sent have a budget as large as that of uploads. One that does not fit is refused with a retry
  delay, and its size is kept, so that retries need no read. States up to 64 KiB are always sent.
- **Cost.** Mass restores on slow links take turns: 384 MiB is about 32 stores of the reference size for each
  aggregator. They keep recording meanwhile.
- **Test.** `aggregator.TestRestoredStatesStayWithinTheirBudget`

## Second restore lowers version

**A version fell at the second restore of one backup.**

- **Found by** an independent tester (a model), in random runs.
- **Symptom.** Version 9003000000026 followed 9003000000053, with no accepted loss.
- **Cause.** Both restores promised the same epoch, and the gateway that had used it was lost too.
- **Fix.** A restored aggregator saves each promise in its bundle before it serves, and the next restore promises 3,000 epochs more. For lost bundles, the promise also rises by one epoch for each minute of the backup's age, up to a year.
- **Open.** Every bundle is lost, read-only or inside the output directory, and the two restores have fewer minutes between them than gateway starts, or the second is of an earlier backup. Only the clock then tells the two apart.
- **Cost.** A restore reads the clock, and a wrong one gives the earlier behaviour. One of a year-old backup uses 6% of a store's epochs.
- **Tried and rejected.** A margin by catalog revision: no revision need lie between the restores. An epoch for each second: 104 days would use all of them. A record written by `restore` itself: each test of a backup would use epochs.
- **Test.** `cases.TestInstalledBundlesRaiseTheVersionAtAnImmediateSecondRestore`, `cases.TestVersionRisesAtASecondRestoreOfOneBackup`; `cases.TestVersionRisesAtAnImmediateSecondRestore`, expected to fail
- **Later.** [A redesign](../decisions/signed-restore.md) replaced these rules, and the tests above lost their expected failures.

## Superseded gateway wins after restore

**After a restore, a superseded gateway takes the store from a successor that imported history.**

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** The superseded gateway reconnected first, and the active one was fenced. The answer had 366,247 of 606,321 cents, with gaps.
- **Cause.** A gateway takes a restored state with an earlier first day for another history, and adopts it in place of being fenced. An import moves that day back within one history. This is a fault of the fix for a running gateway with a new history.
- **Fix.** See [the fenced gateway on an old disk](#restore-fences-forked-gateway).
- **Test.** `cases.TestSupersededGatewayIsFencedAfterARestoreOfImportedHistory`

## Unwritable quorum looks like restore

**Hours without a writable majority made a store look restored.**

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** With two full disks, each retry of a claim used an epoch. After 2,000, queries got 503.
- **Cause.** An epoch was reused only once a quorum had promised it.
- **Fix.** It is reused while a new one would gain no voter.
- **Failed attempt.** Reusing it while a quorum still could promise it counted a full disk as a voter. Another tester found that the claim then stalled.
- **Cost.** None.
- **Test.** `replica.TestRetriesOfAClaimWithoutAQuorumUseOneEpoch`, `replica.TestClaimUsesANewEpochIfAPeerCannotVoteInThisOne`

## Versions fall after restore

**Versions fell after a central restore.**

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** A query after the restore reported version 2 of an offline store, after version 3.
- **Cause.** A restored replica answered from the backup at once. Its only mark was a gap that the restore wrote into the summary, with no new version.
- **Fix.** A restore promises 3,000 epochs, and a store whose promise is 2,000 above its visible state is unavailable. Promises already replicate and survive any one disk, so no new state was needed.
  `clear-gaps` accepts the loss by writing that epoch into the catalog, and the gap is derived from there. A store whose certificates were all revoked before the backup gets no promise.
- **Cost.** After a restore, a query without `allow_partial` is refused while any store that it selects has not reconnected, also one that has not opened yet. Accepting a loss needs catalog format 4. A restore needs `--issued` to keep retired stores available.
- **Tried and rejected.** 
  - The earlier margin of 1,000 as the mark: chains that an earlier release restored have it on retired stores, which would have become unavailable at the upgrade.
  - Taking a closed store, or one whose last contact's certificate is revoked, for retired: `replace-gateway` readmits both, and contacts are in no backup.
  - A mark in the catalog at each revocation: every revocation would then need a format that older nodes cannot read.
  - Raising the restored head: it gives old content a higher number, and gateways would adopt it.
- **Test.** `cases.TestRestoredStoreIsUnavailableUntilItsGatewayReconnects`, `cases.TestAcceptedLossIsAGapOverTheWholeHistory`
