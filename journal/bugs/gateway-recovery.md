# Bugs: Gateway recovery and fencing

## Backup overwrites new gateway

**A replacement gateway that crashed adopted an older backup.**

- **Found by** an independent tester (a model). It deleted the only copy of three acked days.
- **Cause.** Only the acked version, which is saved with the next one, showed that its cells descend from the backup's.
- **Fix.** The checkpoint saves the adopted version.
- **Cost.** One checkpoint field.
- **Test.** `gateway.TestAdoptedHistorySurvivesACrashAndACentralRestore`

## Backup rotates lost refunds

**Rotation deletes the only backup with a day's refunds.**

- **Found by** an independent tester (a model).
- **Symptom.** After a central loss, a gateway synced from an old disk that lacked only returns. Their day was a gap, but `verify --backup` and `backup --keep 1` passed, and the earlier backup was deleted.
- **Cause.** Both take only less footfall on a gap day as [evidence of a fork](#old-gateway-disk-supersedes-backup).
- **Tried.** Taking lower refunds as evidence too fixed this case. But a voided return lowers them within one history, so `backup` then failed for an intact store and kept its outdated state: `cases.TestBackupPassesAfterReturnsOfAGapDayAreVoided`. A fix needs each version's ancestry, which the aggregators do not have.
- **Test.** `cases.TestBackupKeepsRefundsThatAnOldGatewayDiskLacks`, expected to fail
- **Later.** [A redesign](../decisions/signed-restore.md) replaced these rules, and the tests above lost their expected failures.

## Backups of both tiers hide sales

**Backups of both tiers hid the later sales.**

- **Found by** an independent tester (a model). A day was exact without acked late sales.
- **Cause.** A gateway's backup looks like a gateway that was switched off since. Only the aggregators' later versions reveal it, and those were lost.
- **Fix.** At its first claim a gateway sees that the aggregators are restored, or lack an acked version. If it has missed an hourly release since its last claim, it lists the correction window before that downtime, and the days since.
- **Failed.** Listing every gateway that restarted during the central outage broke five fault tests, which require exact days after a quick restart. Listing those that end with the backup's very version broke the upgrade test, which restores, and restarts gateways that lost nothing, with the same bytes on every disk.
- **Later.** [Any restart now counts](../decisions/inherent-limits.md), which ends the first case of the next item.
- **Left open then.** The backup, the loss and both restores can all precede the next hourly release. A copy of a running gateway's files is still noticed, but a snapshot equals a quick restart, as in [snapshot-looks-current](#snapshot-looks-current). History that the lost disk imported for recorded days before the window is not listed either.
- **Cost.** A store whose gateway was off over a release during a central loss needs control totals for a correction window. One checkpoint field.
- **Test.** `gateway.TestBackupsOfBothTiersFromBeforeAReleaseListAGap`, `TestDowntimeIsAGapOnlyAfterACentralLoss`, `TestFileBackupsOfBothTiersListTheLaterSalesAsAGap`, `TestBackupsOfBothTiersListTheLaterSalesAsAGap`

## Cancelled sale on old backup

**A cancelled sale counts after the restore of an old backup.**

- **Found by** an independent tester (a model), with random faults on real processes and a window of 4 days. Net sales were 3,280 cents high, in a partial answer.
- **Cause.** The backup has a sale that the lost disk later cancelled, so the adopted cells have neither it nor its void. The restored disk deletes the sale's raw data, and the replayed void then finds no original. The sale stays in the deleted sums, and becomes an excess once the rest of its day is replayed.
- **Rejected, by reading.** Withholding each excess of a partly deleted day would lose the sales that only the backup has. Keeping raw data until a replay would keep baskets past the window, without a bound.
- **Test.** `gateway.TestReplayOnAnOldBackupDoesNotCountADeletedCancelledSale`
- **Later.** The marked test passes under [the signed balance](../decisions/signed-balance.md). A replay after one more correction window (`gateway.TestLateReplayOnAnOldBackupDoesNotCountADeletedCancelledSale`) needed one more rule: while a group is unproven, or a void of it lacks its original, an excess counts only beyond the sum of its sales that were deleted since the adoption. The objection above does not apply, since the sales that only the backup has leave at the adoption, a window before any deletion. The cost: up to that sum of replayed sales waits, on a day that is a gap. Holding back the largest deleted sale for each void would be tighter, but keeps one basket's amount past the window.

## Checkpoint damage loses withheld sums

**A damaged checkpoint lost sales that were withheld past the window.**

- **Found by** an independent tester (a model), on real processes. A store without shopper ids recorded for 40 days, and one bit of its checkpoint flipped. It later reported 1,610,000 of 2,060,000 cents, with gaps.
- **Cause.** At the end of the correction window, withheld sales become sums and their raw data is deleted. Only the checkpoint had those sums.
- **Fix.** The `released` file repeats the daily sums of deleted raw data, and the log position at which they end. A rebuild uses them as `--rebuild` uses those of a readable checkpoint.
- **Rejected.** Keeping the log would keep baskets past the window, without a bound.
- **Cost.** Each checkpoint writes those sums twice. After damage to the checkpoint, history of a deleted day is now refused, as it is before.
- **Test.** `gateway.TestDamagedCheckpointKeepsSalesThatAreWithheldPastTheWindow`

## Clearing at old gateway

**Clearing made a day of a second-release gateway exact.**

- **Found by** an independent tester (a model).
- **Symptom.** The day was exact with 118,091 of 240,074 cents.
- **Cause.** That release deletes a gap in place of marking it cleared, and only the first release was refused.
- **Fix.** Both are refused.
- **Cost.** Such a gateway must be upgraded before its gaps are cleared.
- **Test.** `cases.TestGatewayOfTheSecondReleaseIsNotAskedToClear`

## Clearing hides restore loss

**A clearing that had ended applied again after a restore.**

- **Found by** an independent tester (a model).
- **Symptom.** Days with 366,187 acked cents were `complete` with 0.
- **Cause.** A clearing was matched by version alone, and the restore brought that version back.
- **Fix.** The store is unavailable, and accepting the loss deletes its earlier clearings. See [the restore of versions](central-restore.md#versions-fall-after-restore).
- **Cost.** None.
- **Test.** `cases.TestAcceptedLossIsAGapOverTheWholeHistory`

## Coupons lost after restore

**Withheld coupons, and the void of a return, were lost in a restore.**

- **Found by** an independent tester (a model). Sales stayed too high after a rebuild on an intact log, and true control totals never agreed.
- **Cause.** Any negative excess was dropped.
- **Fix.** The quarantine sums each day's negative lines, and an excess may be negative by that much. Releasing every signed difference was rejected: a partial replay would delete acked sales.
- **Cost.** The checkpoint field `quarantine.margins`.
- **Test.** `gateway.TestWithheldCouponsCountAfterARestore`, `TestRebuildKeepsTheUnreleasedVoidOfAReturn`, `TestIncompleteControlTotalsDeleteNoAdoptedSale`

## Damage splits relinked return

**Gateway: damage splits a relinked return.**

- **Found by** an independent tester (a model), in the fix of [return-before-its-sale](voids.md#return-before-its-sale). One damaged record of a
  relinked return or a repeated void left wrong net sales, even after a replay.
- **Cause.** An intact undo counted although the record that it reverses was lost.
- **Fix.** An undo or a copy names its target, and has no effect without the records that it needs.
- **Cost.** A flag and a field in the log.
- **Test.** `internal/gateway`: TestReplayRepairsAnyDamagedRecordOfALink.

## Damaged checkpoint discards day files

**A damaged checkpoint discarded the day files.**

- **Found by** an independent tester (a model), as the remainder of a damaged day file's bug.
- **Symptom.** With every central disk lost too, and no backup, a day of 152,000 cents was gone, and the store's recording started after it. `--rebuild` did the same.
- **Cause.** Only the checkpoint had the day digests and the overlay, so a rebuild discarded the day files and relied on the aggregators.
- **Fix.** The new file `released` repeats those and the summary. A rebuild continues from its cells, as after log damage, and a central state replaces them only if it is no acked ancestor.
- **Rejected.** Day files alone lack the overlay, which holds all of a small store's first month, and cannot show whether they are current. A second whole checkpoint must never be stale, or the same lines are folded twice; a stale copy of the cells is only an old disk with a complete log.
- **Limit.** If both files are damaged and the central disks are lost, the days before the log are still gone.
- **Cost.** One more file and two fsyncs for each checkpoint. State version 5, so that no earlier release leaves the copy stale.
- **Test.** `gateway.TestDayFilesSurviveADamagedCheckpointAndACentralLoss`, `TestRebuildKeepsTheDaysBeforeTheLog`, `TestRandomRebuildsAfterACentralLossLoseNoSale`

## Damaged checkpoint loses days

**A damaged checkpoint lost days that were never acked.**

- **Found by** an independent tester (a model). After 39 days offline, a rebuild lacked 9 of them.
- **Cause.** Raw data was deleted without an ack, so the checkpoint and the day files were the only copy.
- **Fix.** A segment stays until every cell that can hold its transactions is acked.
- **Limit.** Sales that stay unreleased for a whole window are still reduced to sums in the checkpoint. Their days are withheld centrally, and become gaps.
- **Cost.** An offline store keeps shopper hashes past the window, within the 32 GiB limit.
- **Test.** `gateway.TestUnackedDaysSurviveADamagedCheckpoint`

## Damaged checkpoint stops recording

**A damaged checkpoint or day file stopped the recording.**

- **Found by** an independent tester (a model). The gateway refused to start, or refused every request, until someone ran `--rebuild`.
- **Cause.** A rebuild could lose and disclose sales, so it was manual.
- **Fix.** With those bugs fixed, it is automatic, also while running. The sync client then claims a new epoch, since it would otherwise push the emptied state. Until then remote callers get no cells or totals, since a second fold can differ from the first by one basket. An unreadable checkpoint is kept for diagnosis.
- **Failed.** The first version discarded every day file for one damaged one. A reviewer (a model) showed that after a central loss those are the last copy. Only the damaged day is dropped now. For a damaged checkpoint, see [damaged-checkpoint-discards-day-files](#damaged-checkpoint-discards-day-files).
- **Cost.** The days since the last ack become gaps, and their unacked sales leave as day totals.
- **Test.** `gateway.TestDamagedCheckpointStopsNoRecording`, `TestDayFileDamagedWhileRunningIsFetchedAgain`, `TestDamagedDayFileDeletesNoOtherDay`, `TestDamageIsNeverSilent`

## Damaged day deletes unsent days

**One damaged day file during a partial resend deleted every unsent day.**

- **Found by** an independent tester (a model). One flipped bit deleted the only copy of 47 intact days. No release had the bug.
- **Cause.** The unsent days were kept only if their digests summed to one field of the partial version. One dropped day failed that test for all, and an earlier release sends no such field.
- **Fix.** Each day is judged by the version of its last change, and the field is removed. A rebuild now continues above the last version in the log, so that a later release has a higher number.
- **Cost.** If the damaged day's raw data is deleted, its sum is posted late, to a recent day, and the summary says so.
- **Test.** `gateway.TestDamagedDayDuringAPartialResendKeepsTheOtherUnsentDays`, `gateway.TestRebuildKeepsOldUnsentDaysBesideOneInTheWindow`, `gateway.TestReleaseAfterARebuildIsNoUnsentDay`

## Damaged rejected file drops void

**Gateway: a damaged rejected file drops a waiting void.**

- **Found by** an independent tester (a model). The void's sale then counted on an exact day.
- **Cause.** Only the listed gaps outlived the file, and a waiting void is none.
- **Fix.** Each waiting void is in the log too, and recovery reads them all when the file is lost.
- **Cost.** One log record for each such void.
- **Test.** `internal/gateway`: TestWaitingVoidSurvivesDamageOfTheRejectedFile.

## Day close ends gap of lost void

**The ordinary day close ended the only gap of a lost void (fixed later).**

An independent tester (a model) found it. The void of an earlier day's sale was lost with a disk, or its effect with one bit. The tills' totals did not count such voids, so they verified the day.

- **Cause:** Control totals need not count that void. A salvage did not derive the effects of intact voids again.
- **Fix:** A salvage does so for each void without an effect. If the adopted version withheld refunds, the caveat of lost returns stays until the disk has a refund of those days.
- **Failed:** The first version forgot the awaited refunds at the next restore of a backup, which ended the caveat. The second forgot them at a rebuild, which now keeps those of a readable checkpoint.
- **Cost:** One more checkpoint field. Such a store's earlier refunds by sale date are inexact until a replay, even after totals that agree.
- **Open:** Totals that do not count such voids cannot reveal one that no version reported, or that another refund of its day hides. A second lost disk or an unreadable checkpoint also ends the caveat once totals have ended the gap, since the summary does not say which days await a refund. Awaiting one in the caveat's whole range would end at any other refund of the window, so it was not built. Only the documented replay recovers it. Expected to fail: `gateway.TestVoidThatIsLostBeforeAnyReleaseOutlastsTotalsThatOmitIt`, `TestCaveatOfALostVoidSurvivesASecondDiskLoss`.
- **Test:** `gateway.TestVoidWhoseEffectIsDamagedTakesEffectAgain`, `TestTotalsWithoutALostVoidDoNotEndTheCaveatOfItsSale`, `TestCaveatOfALostVoidSurvivesTheRestoreOfABackup`, `TestCaveatOfALostVoidSurvivesARebuild`
- **Later.** The marked tests pass: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Destroyed segment refuses replay

**The replay of a sale in a destroyed log segment was a conflict.**

- **Found by** an independent tester's random load (a model), in the fixes for restores. The sale's void was intact, and the day could never be verified.
- **Cause.** A segment without a readable transaction was deleted at once, and its lost range with it. The id then looked like that of an expired, voided sale.
- **Fix.** A segment that ends with lost records is deleted only together with the next one.
- **Cost.** Its raw data stays a day longer.
- **Test.** `gateway.TestSaleOfADestroyedSegmentCanBeReplayedDespiteItsVoid`

## Dropped day doubles refunds

**After a central loss, a damaged cell file doubles its day's refunds.**

An independent tester (a model) found it. Returns of earlier days' sales counted twice, and true control totals then made those days exact. A gateway that had never connected needed no central loss for it.

- **Cause:** The refunds stay in the cells of the sales, but their refunds-paid cell was on the dropped day. `summarizeCells` counted them on the last day, so the same returns in the log were an excess of their own day. Likewise, later refunds of the dropped day's sales moved to the last day.
- **Fix:** The buffer knows the difference between the two views before the drop. The rest is the dropped day's, and is counted there.
- **Cost:** Several dropped days are compared together with the days between them, which are gaps too if they have refunds to recover. A dropped day's recovered refunds have no category or hour.
- **Test:** `gateway.TestDroppedDayDoublesNoRefundAfterACentralLoss`, `TestDroppedDaysKeepEachRefundOnce`, `TestDroppedDayWithoutRawDataChangesNoLaterRefund`

## Dropped day ends log gap

**A damaged cell file ends the gap of a damaged log.**

An independent tester (a model) found it. If the log had lost a late sale and the cell file of its day was damaged too, the day was complete and exact without the sale.

- **Cause:** `continueFromCentral` removed the dropped days from the `damaged_log` gaps, whatever else listed them.
- **Fix:** The checkpoint records the gaps that the drop added (`dropped_gaps`), and a restore ends only those. Log damage empties that list.
- **Cost:** After damage to both files, the dropped day is a gap until control totals agree, even if it lost nothing.
- **Test:** `gateway.TestDroppedDayKeepsTheGapOfALostRecord`, `TestDroppedDayKeepsTheGapOfEarlierAndLaterLogDamage`

## Dropped day moves unreleased returns

**After a central loss, a damaged cell file moves its day's unreleased returns.**

An independent tester (a model) found it. Returns of earlier days' sales counted on the dropped day. The sales' day was exact without them, although the log links each return to its sale.

- **Cause:** `countDroppedRefunds` raises `LastRefundDay` to the dropped day, so the quarantine holds returns that no cell had. Their excess has no sale day. This was a fault of the fix for doubled refunds.
- **Fix:** The checkpoint is intact, so it shows which refund lines were unreleased. `reapplyRecord` folds those with their sales, and counts them so that they are no excess.
- **Rejected:** Raising `LastRefundDay` only for a day with released refunds would still move the unreleased returns of that day.
- **Cost:** These refunds have no hour or category. An adoption of central cells still books a quarantined, unreleased return on its own day.
- **Test:** `gateway.TestUnreleasedReturnOfADroppedDayRevisesTheDayOfItsSale`

## Dropped day stays in magnitudes

**A repair of very large amounts was refused for good.**

- **Found by** an independent tester (a model).
- **Symptom.** "The store's absolute values sum to more than ..." after a damaged day.
- **Cause.** The dropped day stayed in the sum, and the repair added it again.
- **Fix.** The stored sum is an upper bound. Before it refuses a delta, it is computed from the cells, which also heals old checkpoints.
- **Cost.** Such a delta reads the store's history.
- **Tried and rejected.** Computing it at each drop would read the history of the whole shard.
- **Test.** `storage.TestRepairOfLargeAmountsIsAccepted`

## Empty gateway supersedes backup

**An empty gateway superseded the backup's history.**

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** `verify --backup` passed with three days missing, and the next backup deleted their only copy.
- **Cause.** Both compared only versions, and the new history had higher ones.
- **Fix.** Both treat a later first recorded day as lost data, and the backup keeps its state. After a restore the gateway adopts the history that starts earlier.
- **Second symptom.** Restored one at a time, each replica fetched the new history from its peers, so the restore had no effect. A running gateway also overwrote the backup's days with the epoch that the unrestored replicas had granted it.
- **Second fix.** Invariant R4 in `replica/fork.go`: the restored replica keeps its state and stays unready for that store, and a push needs an epoch that was granted over that state.
- **Faults of that fix**, found by another tester. A history at exactly the backup's head counted as merged, so entries now carry the digest. A repair from a peer's cache deleted days before the replica had read its own manifest, so it now reads that first.
- **Cost.** Such a store has no quorum from the second restore until the last, and barriers of its shard take 200 ms on a restored node. No exclusion commits meanwhile. A gateway of bba488e cannot tell the histories apart, and is refused until its upgrade. Each entry between peers has 9 more bytes.
- **Tried and rejected.** A refusal in `replace-gateway`: a gateway also starts empty without that command. Giving the backup's state a higher epoch: one restored node would delete the acked days of the new history, which no backup has. Joining both histories centrally: two replicas could write different states under one head. Taking the promise alone as the sign of a backup: an old disk adopts it too, and would never catch up.
- **Test.** `cases.TestBackupKeepsHistoryThatAnEmptyGatewaySuperseded`, `cases.TestGatewayWithANewHistoryAdoptsTheRestoredOne`, `cases.TestRollingRestoreReturnsHistoryThatAnEmptyGatewayLacks`, `cases.TestRollingRestoreReturnsDaysThatARunningOldGatewayDiskLacks`, `cases.TestRestoreOfOneReplicaDeletesNeitherHistory`, `cases.TestEarlierGatewayCannotReplaceARestoredHistory`, `replica.TestRestoredReplicaComparesTheDigestsOfEqualHeads`, `replica.TestFirstRepairCannotDeleteADayOfTheBackup`

## Failed backup marks later backups

**One failed backup makes a later restore treat a retired store as lost.**

- **Found by** an independent tester (a model) of the fixes for restores.
- **Symptom.** A backup failed while a store had not yet sent its cells to empty aggregators. The store recovered, and later retired. After a restore from a backup that had succeeded, it was unavailable.
- **Cause.** After a revocation, a kept state is saved with the promise of a restore. Every incremental backup inherits that promise, and without a restore the gateway's epoch never passes it. This is a fault of the fix for kept states. `--full` starts without it.
- **Fix.** A backup inherits a promise only with the state that it belongs to.
- **Cost.** None.
- **Test.** `cases.TestFailedBackupDoesNotAffectTheRestoreOfAStoreThatRetiresLater`

## Failed restore consumes epochs

**A restore onto a full disk claimed 30 epochs a second.**

- **Found by** an independent tester (a model). That exceeded the margin of a later central restore, and versions fell.
- **Cause.** Each connection dropped the granted epoch, and the download reset the backoff.
- **Fix.** The grant and the downloaded days are kept until the epoch is saved, and a failed adoption backs off.
- **Cost.** None.
- **Test.** `uplink.TestFailedRestoreKeepsItsEpoch`

## Fast clock backup fences replacement

**The backup of a gateway with a fast clock fenced its replacement.**

- **Found by** the developers (models), by reading, and shown on the protocol alone. The replacement had reached empty aggregators before the restore.
- **Cause.** A gateway takes a restored state that is released past its own last ack for a successor's, even if that time is in the future.
- **Fix.** A released-through time after the aggregator's clock orders nothing, so the histories decide.
- **Limit.** If the true time passes the fast one between the replacement's last ack and the restore, it is still fenced. Its status says so, and a restart ends it.
- **Test.** `uplink.TestBackupOfAFastClockDoesNotFenceTheReplacement`

## Fenced gateway hides acked days

**After a central restore, a fenced gateway hid its acked days.**

- **Found by** an independent tester (a model). Days that only it held were complete and exact.
- **Cause.** It reported the days after its acked version, which the restore had lost.
- **Fix.** The refusal carries the epoch that has written. If that shows a restore, the gateway compares its days with the central ones. Comparing at every fencing was rejected: it would list each day that the winner's returns have revised.
- **Cost.** One optional protocol field. An aggregator of an earlier release omits it.
- **Test.** `uplink.TestGatewayFencedAfterACentralRestoreReportsItsLostAckedDays`

## Fenced gateway reopens a cleared gap

**The manual did not say to stop a fenced gateway before a clearing.**

- **Found by** an independent tester (a model). `clear-gaps` succeeded, and the `second_gateway` gap returned.
- **Cause.** By reading, a connected fenced gateway repeats its report at each new version.
- **Fix.** The manual names the step. The behaviour is unchanged, and has no test.

## Fenced sales need a replay

**The sales of a fenced gateway count only after a replay (open).**

- **Found by** the developers (models), and repeated by an independent tester (a model). With two gateways for one store,
  the fenced one's sales are missing, even after it becomes the only one. Their days are gaps.
- **Cause.** Its sales cannot be told from those in the adopted cells without their ids, which may not leave the store.
- **Considered, not built.** Adding both sums counts twice whatever a till sent to both. Refusing sales while fenced does
  not help a gateway that is offline, and so does not know that it is fenced.
- **Why no rule passes the test.** If the fenced disk's 40 sales were also among the active one's 60, every byte that it can read would be the same, and the right total would be 60. So it can only take the larger sum and list a gap, as in [late-sales-absorbed-after-restore](#late-sales-absorbed-after-restore).
- **Test**, expected to fail. `gateway.TestSalesOfAFencedGatewayCountWithoutAReplay`

## Late replay ends unlinked caveat

**A replay past the window made two days exact without moving their refunds.**

- **Found by** an independent tester (a model), on real processes. A gateway on an empty disk booked 15 returns of a lost day's sales on their own day, with a caveat. That day was replayed as history 35 days later. Both days became exact, with 60,000 and 45,000 cents for 45,000 and 60,000.
- **Cause.** The caveat followed from the unreplayed days alone, but a replay links only the returns that are still in the log.
- **Same mistake.** A void that had refunded an unreplayed return again lost its caveat and gaps at such a replay, and kept both refunds.
- **Fix.** When retention deletes raw data of a caveat's first or last day, the caveat is saved in the checkpoint. The days of such a void stay gaps until they are cleared.
- **Cost.** Those days' refunds by sale date stay inexact, even if later control totals show that no sale was lost. A replay still makes them exact while no raw data of the two days is deleted.
- **Test.** `gateway.TestHistoryReplayEndsOnlyTheCaveatOfARetainedReturn`, `gateway.TestHistoryReplayOfAReturnKeepsTheGapsOfADeletedVoid`

## Late return absorbed after restore

**A late return after a restore never counted.**

- **Found by** an independent tester (a model). It got 200, and every day stayed exact without it.
- **Cause.** A later day's adopted refunds were carried back over earlier days, and the return's day was intact, so it was no gap.
- **Fix.** An intact day has all its ids in the log, so a later transaction is new and bypasses the quarantine, as a day total. The carry is deleted: postings already join the days between which a refund can have moved.
- **Cost.** None.
- **Test.** `gateway.TestLateReturnOfAnIntactDayCounts`, `TestEachDayIsExactOrAGapAfterRandomRestores`

## Late sales absorbed after restore

**New late sales after a restore count only after a replay (open).**

- **Found by** an independent tester (a model). They get 200, and their day is a gap until it is replayed. A clearing accepts it without them.
- **Cause.** Without the ids in the adopted cells, a new sale and a replayed one look alike, and no id may leave the store.
- **Why no rule passes the test.** Take two stores with equal adopted cells, of which one is then sent 15 of its old sales and the other 15 new ones with the same times and amounts. Their gateways differ only in ids that neither has seen, and the right totals differ. An encrypted list of ids at the aggregators would need a key that outlives the disk, and the central operator has everything that does.
- **Fixed in part.** They count at once on an intact day.
- **Failed attempt.** ed4fd87 counted the quarantined sales when all three control totals equalled the adopted sums plus theirs. It was reverted, because an independent tester (a model) found two regressions that are worse than this bug:
  - The start of a replay can equal the lost sales in cents and footfall. It then left the quarantine irreversibly and counted twice: 147,190 cents for 146,840, with a gap that neither the whole replay nor correct totals ended. See [that bug](#start-of-replay-counts-twice).
  - One late sale with its day's control totals made gaps of all 20 adopted days instead of one, and their own totals ended none.
- **Test**, expected to fail. `gateway.TestNewLateSalesCountWithoutAReplayOfTheirDay`

## Late sales absorbed on verified day

**Late sales of a verified day vanished after a replacement.**

- **Found by** an independent tester (a model). They got 200, never counted, and made no gap.
- **Cause.** Control totals were compared with the larger of the adopted and the quarantined sums, which the late sales did not change.
- **Fix.** A day with a quarantined transaction must also agree with the disk's own sums.
- **Cost.** A partly replayed day needs a whole replay.
- **Test.** `gateway.TestQuarantinedSalesOfAVerifiedDayMakeAGap`

## Late sales lost without gap

**Lost late sales made no gap (fixed later).**

- **Found by** an independent tester (a model). Their day stayed complete and exact.
- **Cause.** No version lists a late sale before the next run, and the salvage guessed its day from its neighbors.
- **Fix.** The salvage lists the days of the checkpoint's pending transactions, and those in the new file `late-days`. A checkpoint for each late day was rejected as too slow for imports.
- **Lost disk.** A connected gateway now reports an upload of `k` buyers at once ([unreported-late-sale](coverage.md#unreported-late-sale)), and its successor lists that day.
- **Still open.** For fewer buyers, or an offline store, the successor and the aggregators have the same bytes as if no late sale had come. The only rule that lists the day lists the whole window at every replacement, which makes 30 ordinary days partial. `replace-gateway` asks for their control totals instead.
- **Cost.** One small file and two fsyncs for the first late transaction of a day after each checkpoint.
- **Test.** `gateway.TestLogDamageListsTheDaysOfLostLateSales`, `TestLateUploadOfAConnectedStoreMakesAGapIfTheDiskIsLost`; expected to fail: `TestLateSalesThatAreLostWithTheDiskMakeAGap`
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Late void ignored after rebuild

**A late void or negative sale after a rebuild had no effect.**

- **Found by** an independent tester (a model). It got 200, and its day stayed exact.
- **Cause.** It made the day's excess negative, which was read as an incomplete replay.
- **Fix.** Transactions of intact days bypass the quarantine. Only a record that relinks a return stays in it, since the lost gateway may have made the same link.
- **Cost.** None.
- **Test.** `gateway.TestLateVoidAndNegativeSaleOfAnIntactDayCount`

## Log damage lets old void cancel new sale

**After unrelated log damage, an old void cancelled a sale that reused an id.**

- **Found by** a reviewer (a model), by reading the code, and reproduced on real processes. The deleted sale's day also lost its refund, and was exact with 60,000 cents for 59,000.
- **Cause.** Any lost range disabled the [check of a reused id](voids.md#old-void-cancels-new-sale), since the transaction might be the replay of a lost one.
- **Fix.** It is a replay only if a lost range precedes the void, and the void is not linked to a sale that retention has deleted.
- **Second fix.** The void of a return, or of a sale outside its window, has no such link, so earlier damage still let it cancel the new transaction. A replay must now also fit the void's effect: a return of the same day, or a sale outside the window.
- **Test.** `gateway.TestUnrelatedLogDamageLetsNoOldVoidCancelAReusedID`, `gateway.TestUnrelatedLogDamageLetsNoVoidPastItsWindowCancelAReusedID`, `gateway.TestLostOriginalOfAVoidWithoutALinkCanBeReplayed`

## Lost return leaves sale day exact

**A return that is lost with the disk left its sale's day exact (fixed later).**

An independent tester (a model) found it. A saved return waited for its batch when the disk was lost. Only its own day became a gap. In a load with recoveries, 15 of 90 seeds had an exact day with too high net sales.

- **Cause:** A refund revises its sale's day, and a loss listed only the days on which the lost transactions were dated.
- **Fix:** The caveat `LOST_RETURNS` makes refunds by sale date inexact over the correction window before each day of a lost disk, a damaged log or a fenced gateway. It ends when control totals end that day's gap. Sales, and refunds by return date, stay exact.
- **Rejected:** `has_pending_returns` alone misses a return that arrives after the last release. The sale days of the pending returns would disclose withheld baskets. `UNLINKED_RETURNS` would reach older aggregators, but the next restore makes it permanent.
- **Cost:** Until the control totals arrive, or for good after a clearing, net sales of up to a window of days are complete and not exact. An aggregator of an earlier release ignores the caveat.
- **Open:** A store that has never reported a refund gets no caveat, so its first one can be lost unnoticed within an hour. The central state equals that of a store without refunds, whose earlier days must stay exact. Expected to fail: `gateway.TestFirstRefundOfAStoreThatIsLostBeforeAnyReleaseIsReported`.
- **Tests:** `gateway.TestLostReturnMakesTheDayOfItsSaleInexactUntilItIsReplayed`, `TestReturnThatADamagedLogLosesMakesTheDayOfItsSaleInexact`, `TestClearedLossKeepsTheDayOfALostReturnsSaleInexact`, `query.TestLostReturnsAreNotExactBySaleDate`
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Lost void becomes offset

**The lost void of a deleted sale is taken for a refunded cancellation (fixed later).**

- **Found by** two independent testers (models), with random faults on real processes and a window of 4 days. Net sales were 1,414 cents high after log damage and later checkpoint damage, and 4,634 cents high after the restore of an old backup, 2,253 of them from this cause. Both answers were partial.
- **Cause.** The adopted cells have the void's refund, and no replay restores it once its sale is deleted. If the joined days also have a replayed cancellation, `computeVoidOffset` explains the shortfall as a wrong guess, and adds it to the sales. `mayHaveLostVoidEffects` prevents that only in a quarantine with the reason `damaged_log`, and the next restore replaces that reason.
- **Rejected, by reading.** Without the test of the reason, a store that has deleted any raw data gets no offset, so ordinary replays with voids fall short again. A test for a `damaged_log` gap does the same to each restore after log damage, and ends with a clearing. A test for a rejected void ends with the entry's eviction, which preceded the second fault here.
- **A fix needs** a lasting record of the days that have a void without a known effect, which also survives checkpoint damage.
- **Test.** `gateway.TestRestoreAfterLogDamageKeepsTheVoidOfADeletedSale`, `gateway.TestReplayOnAnOldBackupKeepsTheVoidOfADeletedSale`, expected to fail
- **Possibly the same.** One of 100 seeds of an independent tester's random load, with log damage and later restores, ends 2,342 cents too high in a partial answer. It does so in 6 of 30 runs on 2bed0dd, and 3 of 30 on 7f8b42d. It was not traced.
- **Later.** The marked tests pass: [the signed balance](../decisions/signed-balance.md) has no offsets.

## Offline disk absorbs late sales

**A new disk that stayed offline past the window dropped late sales.**

- **Found by** an independent tester (a model). Their day was exact without them.
- **Cause.** Their raw data was deleted, and deleted days never became gaps at a restore.
- **Fix.** Raw data stays until its ack. A day that a disk deleted before its first connection becomes a gap unless its sums equal the adopted ones.
- **Cost.** See [damaged-checkpoint-loses-days](#damaged-checkpoint-loses-days).
- **Test.** `gateway.TestLateSalesOfADiskThatStaysOfflinePastTheWindowMakeAGap`

## Old disk drops restore gap

**A replica on an old disk dropped a restore's gap.**

- **Found by** an independent tester (a model).
- **Symptom.** At one version, one node answered exact and two `partial`.
- **Cause.** The gap was an edit of the summary with no new head, so anti-entropy did not see it.
- **Fix.** The mark is the promise, which every ready replica has. See [the restore of versions](central-restore.md#versions-fall-after-restore).
- **Cost.** None.
- **Test.** `cases.TestReplicaOnDiskFromBeforeARestoreAnswersNoOlderVersion`

## Old disk unnoticed after restart

**An old disk was not noticed after an offline restart.**

- **Found by** an independent tester (a model). Saved sales vanished with no gap.
- **Cause.** Each start took the disk's newest version for sent.
- **Fix.** The checkpoint saves the first version that no claim has followed. It is set with that version, not at the start, so that a gateway still starts on a full disk. A rebuild keeps the epoch. The first attempt marked the process as claimed even if saving the epoch failed; `TestFailureAtEveryWrite` caught it.
- **Cost.** One checkpoint field, and one more checkpoint after an offline start.
- **Test.** `gateway.TestOldDiskIsNoticedAfterOfflineRestarts`, `TestRebuildKeepsTheEpoch`

## Old gateway disk supersedes backup

**A gateway on an old disk superseded the backup's days.**

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** Against empty aggregators it passed the backup's version. Rotation deleted three days, and after a restore the gateway overwrote them.
- **Cause.** The first recorded day, by which the earlier fix tells histories apart, is the same on an old disk.
- **Fix.** A day that a divergent state lacks is the evidence. `backup` then keeps its own state and fails, and after a restore the gateway adopts the central state.
- **Later.** Another tester found a disk from the middle of the backup's last day, which lacks no whole day. `backup` and `verify --backup` now also take less footfall on a day that is a gap as evidence: within one history it falls only with control totals that end the gap.
- **The rest of that day.** After a restore such a gateway replaced it, since it sees only the digests of central days, and to adopt at each divergence would quarantine intact disks. The checkpoint now has the writer and last version of each claim, and the gateway adopts a restored state that matches none.
- **Open.** Only a missing day reveals the fork if the backup's state has no writer, precedes the last 63 claims, or arrives by a rolling restore after the gateway's epoch has passed its promise. A gateway of bba488e on an old disk replaces whole days too.
- **Cost.** `verify` reads the backup's days that are gaps, and sends one query for each such store. A backup that finds such a day starts again. Neither check sees a fork with at least the backup's footfall on each day.
- **Tried and rejected.** Checking in `verify` only that the backup's last two days have any cell: a day of only returns failed it, and a replay of those days passed it.
- **Test.** `cases.TestBackupKeepsDaysThatAnOldGatewayDiskLacks`, `cases.TestOldGatewayDiskAdoptsRestoredDays`, `cases.TestVerifyFindsDaysThatAnOldGatewayDiskLacks`, `cases.TestBackupKeepsAnAfternoonThatAnOldGatewayDiskLacks`, `cases.TestVerifyPassesForADayOfOnlyReturns`, `cases.TestOldGatewayDiskAdoptsARestoredAfternoon`, `gateway.TestNoSentVersionIsFromAnotherDisk`; `cases.TestEarlierGatewayOnAnOldDiskAdoptsRestoredDays`, expected to fail
- **Later.** The marked test now runs c5e1586 and passes, since a gateway of bba488e is refused by its [protocol version](../decisions/protocol-version.md) until it is upgraded.

## Partial upload ends adopted silence

**A partial upload ended an adopted silence.**

- **Found by** an independent tester (a model). Two of twelve hours made a small store's day exact.
- **Cause.** One transaction ended it, and pooled cells gave no usual hours to compare with.
- **Fix.** Adopted silence stays until control totals, a closure or a clearing.
- **Cost.** A whole upload alone no longer ends it.
- **Test.** `gateway.TestPartialUploadEndsNoAdoptedSilence`

## Rebuild drops unacked gaps

**A rebuild dropped an unacked clearing.**

- **Found by** an independent reviewer (a model). The day became exact without its rejected sales.
- **Cause.** A clearing, like a mismatch, was saved only in the checkpoint, and a rebuild ignored the log's summaries.
- **Fix.** A checkpoint that changes the gaps is followed by a progress record, and a rebuild keeps the gaps of the last one.
- **Cost.** One more fsync for such a checkpoint. A crash between the two, followed by damage within the hour, can still lose the change.
- **Test.** `gateway.TestRebuildKeepsUnackedGaps`

## Rebuild during partial resend

**A rebuild during a partial resend deleted the unsent days.**

- **Found by** the developers (models), by reading the code, and reproduced in a unit test. The days were gaps with no sales.
- **Cause.** After a central loss, a state of over 64 MiB is sent as partial versions. A rebuild between two of them adopted the partial one, and so deleted the only copy of the earlier days.
- **Fix.** A rebuilt gateway keeps each of its days that the central version lacks and lists as withheld, that precedes the correction window, and whose last change precedes that version.
- **Failed attempt.** Without the last condition, the rule also kept a day of a history import that was released after the central version. Its cells held refunds and late postings of other days, which the log recorded again, so they counted twice. An independent tester (a model) found it. The [next attempt](#damaged-day-deletes-unsent-days) failed too.
- **Cost.** Those days are still gaps until control totals or a clearing.
- **Open.** An unsent day that changes between the partial version and the rebuild loses its cells, since keeping it can count twice. `gateway.TestRebuildKeepsAnUnsentDayThatChangedAfterThePartialVersion` is expected to fail.
- **Test.** `gateway.TestRebuildDuringAPartialResendKeepsTheUnsentDays`, `gateway.TestRebuildAfterAnInterruptedHistoryImportCountsNoSaleTwice`
- **Later.** The marked test passes under [the signed balance](../decisions/signed-balance.md), but the rule is unchanged, so the limit remains with `--rebuild` or two damaged checkpoint copies.

## Rebuild forgets awaited replay

**A rebuild forgot that a void awaits a replay (fixed later).**

An independent tester (a model) found it. After a restore, a void refunds again what an adopted return has refunded, and its days are gaps. After a rebuild, true control totals made the sale's day exact with both refunds.

- **Cause:** A rebuild discarded `void_days` with the checkpoint, and `addVoidDay` skips a void that was received before the new horizon.
- **Fix:** A rebuild keeps `void_days` of a readable checkpoint, and each new quarantine inherits the entries whose original's day is still a gap. Noting every logged void instead would make gaps for those that the first gateway computed rightly.
- **Fix for a lost disk:** The summary does not have `void_days`. So the days from the sale to the void have the caveat `UNLINKED_RETURNS` while the replay is awaited, and the next disk adopts it.
- **Cost:** After that second fault, those days' refunds by sale date are inexact until they and the later days are replayed. No format changes.
- **Open:** That caveat leaves a sum over its whole range exact. The void's day is a gap only while its control totals differ from the whole void. Expected to fail: `gateway.TestTotalsWithTheWholeVoidDoNotEndItsAwaitedReplayAfterADiskLoss`.
- **Test:** `gateway.TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterARebuild`, `TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterADiskLoss`
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Rebuild overwrites expired day

**A restore overwrote the acked sales of an expired day.**

- **Found by** an independent tester (a model). The day fell from 11,200 to 6,400 cents, and then verified.
- **Cause.** The fold saw an expired day as empty, and wrote an absolute day cell.
- **Fix.** It sees the day cell, and the day's transactions leave as totals that add to it. A lasting gap was the first plan, but the gateway has the sales.
- **Cost.** None.
- **Test.** `gateway.TestUnreleasedSalesAddToAnAdoptedExpiredDay`

## Refund replayed after its sale is deleted

**A lost refund that is replayed after its sale is deleted leaves that day exact (fixed later).**

- **Found by** a developer (a model), on real processes with a window of 4 days. A withheld refund of day 3 was lost with the disk, and a backup with its sale of day 0 was restored. After a replay on day 6 and agreeing control totals, day 0 was exact with net sales of 19,900 cents, for 19,835 (a return) or 18,900 (a void). A replay on day 4 is right.
- **Cause.** The refund now names an unknown id, and control totals end the `LOST_RETURNS` caveat regardless. A return is booked on its own day. A void without lines is rejected, and totals that omit it end that gap; the caveat then ends too if the day has another refund.
- **Not fixed.** Such a refund cannot be told from one whose sale was never recorded, and a gateway older than its window always has deleted days. A lasting caveat for each would make up to a window of correct days inexact for good. No fix was implemented.
- **Test.** `gateway.TestLostReturnThatIsReplayedAfterItsSaleIsDeletedKeepsACaveat`, `gateway.TestLostVoidThatIsReplayedAfterItsSaleIsDeletedKeepsACaveat`, both expected to fail
- **Later.** The marked tests pass: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Replay after restore and damage falls short

**Net sales fall short after a restore, log damage and two replays (fixed later).**

- **Found by** the developers (models), with an independent tester's random load on real processes. It also occurs on 2bed0dd.
- **Symptom.** With a window of 5 days, a gateway was restored from a backup, and its log was damaged hours later. A whole replay followed each fault, without control totals. In about half of the runs, net sales ended 15,256 to 25,981 cents short of 10,592,989. The answer was partial, with gaps.
- **Cause.** The first replay took voids for cancellations that the adopted cells count as sales and refunds, and booked an [offset](#replayed-void-changes-net-sales) for them. The damage starts a new quarantine. That one books no offset once any raw data is deleted (`mayHaveLostVoidEffects`), so the cancellations hide as many cents of unreleased sales. In one run the adopted refunds exceeded the quarantined ones by exactly the 15,256 cents.
- **Wrong guess.** The days whose replay was refused as too old have the right net sales.
- **Tried.** Without that condition the test passes. But the lost range may hold the refund of a deleted sale, which gives the same sums, and an offset then overstates net sales (`gateway.TestLostRefundOfADeletedSaleIsNotTakenForAGuessedCancellation`). Carrying the offset into the new quarantine was not tried: its joined days differ, and a part of it may be unreleased.
- **Remedy.** The days stay gaps, and control totals correct them (`gateway.TestControlTotalsCorrectAReplayAfterARestoreAndLogDamage`).
- **Test.** `gateway.TestReplayAfterARestoreAndLogDamageKeepsNetSales`, marked as expected to fail.
- **Later.** The marked test, which now sends control totals, passes under [the signed balance](../decisions/signed-balance.md).

## Replay books reserve on next day

**A replay booked the lost reserve on the next day.**

- **Found by** an independent tester (a model). Both days were complete and listed as posted late, and neither had its own total.
- **Cause.** The excess is a difference of sums with no shoppers, so it needed another day's to cover it.
- **Fix.** An adopted `reserved_hours` entry proves that `k` buyers of that hour are in no cell. Once control totals show a whole replay, the excess has them all, and leaves on its own day, outside the breakdown.
- **Limit.** The proof fails if part of the excess has left before, a replayed void cancels a sale of that hour, the day is joined with another, the reserve was a day cell's part, or `min_shoppers` was ever raised. The excess may then be one basket, so it is posted late like any remainder under `k`.
- **Rejected.** Bounding the shoppers by the excess's amount fails for a reserve of small lines, and makes a folding decision depend on amounts.
- **Cost.** One quarantine field.
- **Test.** `gateway.TestReplayBooksTheLostReserveOnItsOwnDay`, and `lost_reserve_test.go`

## Replay dates omit late sales

**The dates of `replace-gateway` omitted late sales.**

- **Found by** an independent tester (a model).
- **Symptom.** A replay of the printed dates gave 749,769 of 756,556 cents.
- **Cause.** The command searched `withholding`, which lacks the days that await a posting.
- **Fix.** Store health has the first such day. The command also asks for the whole window's control totals.
- **Cost.** One field in `GET /v1/stores`.
- **Test.** `cases.TestReplayDatesIncludeLateSales`

## Replay doubles cleared calendar day

**A replay doubled a day whose calendar gap was cleared.**

An independent tester (a model) found it. After the clearing and a disk loss, replayed sales fell in hours without cells, and counted again. The day was listed as `cleared`.

- **Cause:** `restoreFromCells` joined only the days of a current `outdated_calendar` gap, and the clearing had removed that reason.
- **Fix:** The summary keeps those days in a caveat of the kind `OUTDATED_CALENDAR`, which queries ignore. A restore joins them.
- **Replaced:** Joining the cleared days from the store's first calendar change on missed new time zone rules, which leave no trace in the calendar.
- **Cost:** One caveat kind. Those days are compared together after a restore, so their excess counts only once all are replayed. Beyond 8 ranges, the closest are joined.
- **Test:** `gateway.TestReplayOfAClearedDayOfAnOutdatedCalendarCountsNoSaleTwice`, `TestReplayOfAClearedDayOfOutdatedTimeZoneRulesCountsNoSaleTwice`

## Replay ends caveat of deleted sale

**A replay ended the caveat of a return whose sale was deleted.**

- **Found by** a developer (a model), with an independent tester's random restores on real processes. A gateway on an empty disk booked a return on its own day, with a caveat. An older disk was then restored, and deleted the sale before the return's day was replayed. The sale's day became exact without the return's 736 cents. Commit 2bed0dd does the same.
- **Cause.** `endAdoptedUnlinkedCaveats` took each replayed day for correct, although its return could no longer be linked. The caveat shrank to the sale's day, and a query over a caveat's whole range is exact.
- **Fix.** The range is shortened only as far as the last day with an unlinked refund whose sale may be of a deleted day in that range.
- **Cost.** Those days' refunds by sale date stay inexact, even if that refund names a sale that never existed. No format changed.
- **Test.** `gateway.TestReplayOfAReturnWhoseSaleIsDeletedKeepsTheAdoptedCaveat`

## Replay in parts counts twice

**A replay in parts counted its last part twice, beside a cancellation.**

The fault checker found it with seed 701, also in commit 2bed0dd. After a whole replay, a store's sales and refunds were both too high by one amount. Net sales were right.

- **Cause:** The disk first lacked some adopted refunds. That shortfall was smaller than the guessed cancellations, so it was [booked as both sales and refunds](#replayed-void-changes-net-sales).
  The rest of the replay then counted in full, and only control totals took the offset back.
  If the missing part was a sale and an equal return, the offset was not recorded at all, so the day became exact with both counted twice.
- **Fix:** Each run computes the whole offset again, from the sum of the excesses since it began. Parts then give the offset that one replay gives.
- **Cost:** The checkpoint's margins have the field `excess`. An earlier release's offset lacks it, and is taken back at the day's next excess.
- **Wrong guess:** The first test left out a sale with exactly the voided sale's amounts. The day's sums then equal the adopted ones when the void arrives, so the replay refunds it.
  That is the replay's guess about a void, not the offset, and is unchanged.
- **Test:** `gateway.TestRestOfAReplayCountsOnceBesideACancellation`, `TestVoidOffsetOfAnEarlierReleaseStaysUntilControlTotals`

## Replay of joined days ends unlinked caveat

**A replay of joined days ends a caveat without moving the refund (fixed later).**

- **Found by** a developer (a model), with an independent tester's random restores on real processes. A gateway on an empty disk booked returns of days 1 and 2 on another day, with a caveat, and days 0 and 3 had a late posting. After a second disk loss, a whole replay and control totals, days 1 and 2 were exact without refunds of 317 and 753 cents. The sum over all days was right. Commit 2bed0dd does the same, with the default window.
- **Cause.** `moveRefundsToSaleDays` sums the errors of joined days, so a refund on the wrong one of them is no error, and their `UNLINKED_RETURNS` caveat ends. Only the first and last of them are reported as posted late.
- **Not fixed.** The adopted cells do not show which amounts were posted, so the error of each day is unknown. Keeping the caveat on all joined days would make correct days inexact for good.
- **Test.** `gateway.TestReplayOfJoinedDaysKeepsTheCaveatOfAnUnmovedRefund`, expected to fail
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Replay of window doubles void

**A replay of the whole window subtracts a void twice on its first day.**

An independent tester (a model) found it. A void with lines had cancelled a sale of the day before the window. After a disk replacement and a replay it counts as a refund too, and control totals verify the day.

- **Cause:** `lacksEarlierDay` ignores the days before the window, although a void on its first day can have cancelled a sale of the day before.
- **Fix:** It considers the whole correction window before the void.
- **Cost:** The void's day is a gap until the earlier days are sent as history, or it is cleared.
- **Test:** `gateway.TestReplayOfTheWindowSubtractsNoVoidTwice`.

## Replay revives transaction voided later

**A replay or a backup revived a transaction that a later day had voided.**

An independent tester (a model) found it. A return or sale of one day was voided on the next. After a restore only its own day was listed, so it counted again, and true control totals made the day exact.

- **Cause:** A void lowers the adopted sums of its original's day, but is in the journal of its own. A day report may precede it.
- **Fix:** A day that counts more than the adopted cells had stays a gap, and so do the unreplayed days of the window after it, until those are replayed or cleared.
- **Cost:** The replay of an earlier day that finds lost transactions needs the later days too. Three tests had expected those to be no gaps. One more checkpoint field.
- **Open:** A later day counts as replayed if the disk has its adopted sums. A void that is that day's only missing transaction changes none of them, and is not noticed. Waiting for every later day would need a replay of days that the backup has whole, whose end the gateway cannot see. Expected to fail: `gateway.TestVoidThatIsTheOnlyLostTransactionOfItsDayIsNoticed`.
- **Test:** `gateway.TestTransactionThatAnUnreplayedDayVoidedKeepsItsDayAGap`
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Replayed void changes net sales

**A replayed void changed net sales.**

- **Found by** an independent tester (a model). The lost gateway had refunded a late void, and the replay cancelled its sale as well: 9,300 for 10,000, for good.
- **Cause.** The replay guesses from the void's time, and a negative excess was dropped.
- **Fix.** Control totals that agree with the disk's own sums prove a whole replay. The difference is then released with its sign, down to the day's voided amounts. The upgrade computes those for an earlier release's quarantine (`TestUpgradeGivesAnEarlierQuarantineItsMargins`).
- **Fix, before those totals.** A shortfall that the guessed cancellations explain is added to both sales and refunds, as if that much of them were refunds. Net sales are then the replay's, and no adopted sum falls. Control totals take the offset back. Before, a shortfall of one basket also hid all of the day's unreleased sales.
- **Failed.** Allowing every cancellation to explain a shortfall turned the baskets of a damaged log into refunds (`TestDamageIsNeverSilent`). Only one that arrived after its sale's hour had closed is a guess. One of 100 load seeds then had too high net sales, probably because log damage had lost the refund of a deleted sale, so such a log gets no offset (`TestLostRefundOfADeletedSaleIsNotTakenForAGuessedCancellation`).
- **Cost.** A shortfall can also be a missing basket or the returns desk's journal, and no rule can tell. A replay that lacks less than the guessed cancellations therefore moves a gap day's net sales by that much, until the rest arrives. The documented whole replay was given priority. Two more margins in the checkpoint.
- **A fault of that fix.** In 1 of 100 further load seeds, a rebuild after a replay added 6,374 cents of refunds and no sales. The void was dated just after midnight, so the cells had its refund on the day after the sale.
  The replay had compared both days together, but the rebuild forgot that, and the offset booked the refund again. Each guessed cancellation now joins its two days. That seed and 100 new ones pass.
- **Test.** `gateway.TestControlTotalsCorrectAVoidThatTheReplayDecidesOtherwise`, `TestReplayedVoidKeepsNetSalesWithoutControlTotals`, `TestReplayedVoidThatWasUnreleasedHidesNoOtherSale`, `TestControlTotalsTakeBackTheOffsetOfAVoid`, `TestReplayInPartsKeepsNetSalesBesideACancellation`, `TestReplayedVoidOfTheNextDayKeepsNetSalesThroughARebuild`

## Replayed void counts twice

**A replayed void of an unknown sale was subtracted twice.**

- **Found by** an independent tester (a model). The lost gateway had cancelled a sale of the day before. The replay refunded it too, and control totals verified the day.
- **Cause.** A void with lines of an unknown id counts as a return, and a cancellation leaves no refund to compare it with.
- **Fix.** The quarantine keeps such a void out of the excess until its original arrives, and the day stays a gap. Rejecting it on arrival was the first plan, but a replay can precede the adoption. The first version let the undo of a deleted void make that sum negative, which released a refund too many; a random load found it. A reviewer (a model) showed that a void whose original never existed then never counted, so the doubt now ends once the earlier days are on the disk. The same reviewer found that a void which a new disk saved before its first connection escaped the check; it is quarantined too.
- **Cost.** The sale's day must be replayed too.
- **Test.** `gateway.TestReplayedVoidOfAnUnknownSaleIsNoRefund`, `TestUndoOfADeletedVoidAddsNoRefundToTheExcess`, `TestVoidOfAnIDThatNoAdoptedDayCanHoldCountsAsARefund`, `TestVoidOfAnAdoptedReturnBeforeTheFirstConnectionIsNoSecondRefund`

## Restore gap of history

**A restore's gap omitted imported history.**

- **Found by** an independent tester (a model).
- **Symptom.** A day 40 days back was exact with 130,189 of 258,112 cents.
- **Cause.** The gap covered only the correction window.
- **Fix.** It covers every recorded day, for an accepted loss and for a new gateway. See [the restore of versions](central-restore.md#versions-fall-after-restore).
- **Cost.** If both tiers lose a store, its days before the correction window can be cleared, but are never exact again.
- **Test.** `cases.TestAcceptedLossIsAGapOverTheWholeHistory`, `cases.TestNewGatewayAfterARestoreListsTheWholeHistory`

## Restore revives cancelled sale

**A backup, or log damage, revived a cancelled sale.**

- **Found by** an independent tester (a model). The sale counted on an exact day, or for good after a whole replay.
- **Cause.** The log had the sale without its void. An hour without a cell was taken as unreleased, and a released excess was never taken back.
- **Fix.** A day is a gap if the log has an older transaction that the adopted version neither holds nor lists as withheld. The replayed void then refunds a sale that is already counted.
- **Limit.** A void that is dated on the next day is found only if that day is replayed too.
- **Cost.** Gross sales and refunds can both include the sale.
- **Test.** `gateway.TestSaleOfABackupThatTheLostDiskCancelledMakesAGap`, `TestReplayCorrectsASaleWhoseCancellationIsDamaged`

## Restore unlinks gap of rejected return

**After a disk loss, the sale's day of a rejected return became exact.**

An independent tester (a model) found it. The sale day's own control totals ended its gap, while the return's day was still one.

- **Cause:** The summary does not say that one gap depends on the other, so both were adopted as independent days.
- **Fix:** A rejected refund lists its sale's day too. So each adopted `rejected_transactions` day that follows another within the correction window counts as a day of lost returns. Its `LOST_RETURNS` caveat stays while the day is such a gap.
- **Rejected:** A caveat before every adopted rejection would follow each single rejected sale too.
- **Cost:** Two days with rejected sales also get the caveat after a restore, until their control totals arrive, or for good after a clearing. A rejection also prolongs the caveat of a lost day. No format changes.
- **Test:** `gateway.TestSaleDayOfARejectedReturnStaysInexactAfterADiskLoss`

## Return after restore keeps its own day

**After a restore, a return may not revise its sale's day.**

- **Found by** an independent tester (a model). By sale date, two exact days are wrong by the refund. Their sum, and both days by return date, are right.
- **Cause.** A new return's sale is only in the adopted cells, until its day is replayed. For a quarantined return, sums do not show which one was unreleased.
- **Fix, for a new return.** A caveat makes refunds by sale date inexact from the first unreplayed day of the window to the return. A replay links the return and ends the caveat. Test: `query.TestReturnsOfAdoptedSalesAreNotExactBySaleDate`.
- **Cost.** Until that replay, a chain total of refunds or net sales over a part of those days is not exact either.
- **Considered.** Listing every possible sale day as posted late would join 30 days, so that a later restore could verify none without a replay of all. Comparing refunds by sale day had counted some twice (gateway-restore.md).
- **Fix, for a quarantined return.** The excess is still found by day of payment, so nothing counts twice. The quarantine also keeps its difference from the cells by sale date. Over the latest days that the disk has whole, those differences are the errors, and if they sum to zero the refunds move between day cells. Until then the day of payment gets the same caveat. A rebuild had this bug too.
- **Cost.** Two checkpoint fields. An earlier release's quarantine moves nothing, and the excess that it has already booked has no caveat. A second restore makes an outstanding caveat permanent.
- **Tests.** `gateway.TestReplayedReturnRevisesTheDayOfItsSale`, `TestQuarantinedReturnMovesToTheDayOfItsSale`, `TestQuarantinedReturnOfAnUnreplayedSaleIsInexactUntilThatReplay`, `TestRebuildKeepsAWithheldReturnOnTheDayOfItsSale`

## Return of lost sale is exact

**Returns of a lost day's sales made a later day exact and wrong.**

- **Found by** an independent tester (a model). After a restore, 15 returns of lost sales were booked on their own day, whose net by sale date was exact and 15,000 cents low.
- **Cause.** The `UNLINKED_RETURNS` caveat required an uncleared day whose adopted cells differ from the log. Unacked sales are in no cell, and a clearing does not bring any back.
- **Fix.** The caveat also follows from each `gateway_replaced`, `damaged_log` or `second_gateway` gap in the return's window, cleared or not. The checkpoint keeps those days in the optional `lost_sale_days`.
- **Cost.** Within the window after such a day, any return that names an unknown sale makes refunds by sale date inexact back to it.
- **Failed attempt.** A restore took each cleared gap for a loss, so a cleared rejection made 30 days inexact. An independent tester (a model) found it. It now takes those within a `LOST_RETURNS` caveat. The same tester found that the deletion of a gap day's raw data made the caveat permanent, although control totals could still verify that day.
- **Open.** An unacked day that was cleared under an earlier release is not in `lost_sale_days`. Nor is it after another restore, if the store had paid no refund before the loss: a summary does not say why a day was cleared. `gateway.TestRebuildKeepsAClearedLossOfAStoreWithoutRefunds`, expected to fail
- **Test.** `gateway.TestReturnOfAnUnackedLostSaleIsInexactUntilTheReplay`, `gateway.TestReturnOfALostSaleStaysInexactAfterAClearing`, `gateway.TestReturnOfAFencedGatewaysSaleIsInexact`, `gateway.TestRebuildTakesNoClearedRejectionForALoss`, `gateway.TestRebuildKeepsAClearedLoss`, `gateway.TestControlTotalsEndTheCaveatOfAGapDayWithoutRawData`
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Second rebuild subtracts void twice

**Two rebuilds subtracted one void twice.**

- **Found by** an independent tester (a model). Net sales were too low for good.
- **Cause.** The first rebuild booked a logged cancellation as a refund, since it followed the adopted cells. The second booked it as a cancellation again.
- **Fix.** A void after the adopted cells cancels its sale if the day's excess covers that sale.
- **Cost.** None.
- **Test.** `gateway.TestSecondRebuildSubtractsNoVoidTwice`

## Second rebuild takes clearing for loss

**A second rebuild takes a cleared rejection for a lost sale (fixed later).**

- **Found by** an independent tester (a model), on real processes. After two `--rebuild` starts on one day, a store with returns of unknown sales had 33 inexact days instead of one. No total was wrong.
- **Cause.** The first rebuild's gap has a `LOST_RETURNS` caveat over its whole window. `adoptCaveats` takes each cleared day in that range for a cleared loss, since a summary does not say why a day was cleared.
- **Rejected, by reading.** Without that rule, the return of a lost sale is [exact and wrong](#return-of-lost-sale-is-exact) again. Skipping the first window of the range has the same effect, because the range starts no earlier than the recording, and ranges merge.
- **A fix needs** the reason of each clearing in the summary.
- **Test.** `gateway.TestSecondRebuildTakesNoClearedRejectionForALoss`, expected to fail
- **Later.** The marked test passes since [the signed balance](../decisions/signed-balance.md) replaced these rules.

## Second restore drops gap

**A second restore dropped the gap of the first.**

- **Found by** an independent tester (a model).
- **Symptom.** A closed store was exact with 180,000 of 195,000 cents.
- **Cause.** The incremental backup kept the summary without the gap, since its version was unchanged.
- **Fix.** A backup saves the promise of a store that is still unavailable, and an accepted loss is in the catalog.
- **Cost.** One field in the reply to a backup.
- **Test.** `cases.TestRestoredStoreWithPastClosedDateIsUnavailable`

## Second restore keeps refund caveat

**A second restore made a temporary refund caveat permanent.**

An independent tester (a model) found it. After a restore, a rebuild, a whole replay and agreeing totals, the day was right and had no gap, but stayed inexact.

- **Cause:** `adoptCaveats` kept `UNLINKED_RETURNS` for good.
- **Fix:** Once the disk knows a day's refunds by sale date and has corrected its cells, the day leaves that caveat.
- **Cost:** The correction is in the day cell, and the adopted refund may be in an hour or a category. So those days get `NEGATIVE_REFUND`: their totals are exact, and their refunds by hour or category have no bounds.
- **Test:** `gateway.TestReplayAfterARebuildEndsTheCaveatOfAnUnlinkedRefund`, `TestReplayAfterASecondDiskLossEndsTheCaveatOfAnUnlinkedReturn`

## Snapshot looks current

**A restart from a copy lost later sales without a gap (open for snapshots).**

- **Found by** the developers (models), and repeated by an independent tester (a model). A copy of a running gateway,
  with no version sent after it, lost the sales since. Only the silence rule could notice.
- **Cause.** The copy has the bytes that a power loss at that instant leaves, and the aggregators have had the same
  messages in both cases.
- **Fix.** The file `running` exists while the gateway runs, and holds its own creation time. A copy has another one, and
  makes a gap at the next claim. A crash, a rename, `chown` and `chmod` keep it, and a clean stop removes the file.
- **Considered, not built.** A message for each sale times that sale, and fails offline. A gap after each unclean start
  makes every power loss a partial day. Some file systems renumber inodes, and `chown` sets the change time.
- **Open.** A block or VM snapshot keeps creation times, so nothing tells it from a power loss. Nor is a backup noticed
  that is written over the same files, or that is of a stopped gateway which then ran only offline. Creation times are
  read only on Linux.
- **Cost.** One small synced file at each start. Copying a crashed gateway's directory makes a gap although nothing is lost.
- **Test.** `gateway.TestCopyOfARunningGatewayIsAGap`, `cases.TestRestartFromACopyOfARunningGatewayIsAGap`,
  `cases.TestMoveOfAStoppedGatewayIsNoGap`; expected to fail: `gateway.TestRestartFromASnapshotListsTheLaterSalesAsAGap`

## Start of replay counts twice

**The start of a replay counted twice.**

- **Found by** an independent tester (a model). Release 2bed0dd has the bug.
- **Cause.** ed4fd87 took quarantined sales as [new late ones](#late-sales-absorbed-after-restore) if the control totals equalled the adopted sums plus theirs. The start of a replay can have the sums of the lost sales.
- **Fix.** 887b9dc reverts that rule. The checkpoint's `adopted_sales` is ignored.
- **Stored data.** Directories on which 2bed0dd had used the rule were upgraded on real processes. Sales that were new stayed counted once through more late sales, a rebuild and a replay. The rule's false gaps on later days ended with a replay of those days.
- **Open.** Sales that 2bed0dd wrongly took as new stay counted. After the rest of the replay the day had 90,000 cents for 75,000 and was a `control_total_mismatch` gap, also after a rebuild. Subtracting the difference would let incomplete control totals delete acked sales.
- **Test.** `gateway.TestStartOfAReplayThatEqualsTheLostSalesCountsOnce`, which gives 4,400 cents for 3,200 on 2bed0dd. `gateway.TestStartOfAReplayThatAnEarlierReleaseTookAsNewCountsOnce` is expected to fail.
- **Later.** The marked test passes since [the signed balance](../decisions/signed-balance.md) replaced these rules.

## Stopped fenced gateway hides day

**A stopped, fenced gateway did not report the day of its last sales.**

- **Found by** an independent tester (a model). A fenced gateway saved 200 sales in a day's first trading hour and was stopped. The day was complete and exact without them.
- **Cause.** The report came from the summary and the cells, which omit the open hour.
- **Fix.** The report includes the dates of the open hour's transactions, and is sent as soon as they extend it, so it covers a crash too.
- **Failed attempt.** Always reporting the dates up to the next release made gaps of an idle gateway's days, and the window before them inexact. An independent tester (a model) found it.
- **Cost.** The report shows when a fenced gateway's first transaction of a day arrived. It has no amount.
- **Test.** `gateway.TestFencedGatewayReportsTheDayOfItsOpenHour`, `gateway.TestIdleFencedGatewayDoesNotReportTheCurrentDay`
- **Later.** Late sales of a closed day, from under 10 buyers, were reported only at the next release, because an earlier report would time them. [They are now reported at once](../decisions/inherent-limits.md): `gateway.TestFencedGatewayReportsALateSaleBeforeTheNextRelease`.

## Two gateways share an epoch

**After a central loss, two gateways wrote in one epoch.**

- **Found by** an independent tester (a model). Neither was fenced, one's pushes were acked and ignored, and a day was exact with half of its sales.
- **Cause.** Empty aggregators granted an epoch that an offline gateway still held, and a push did not name its process. With a higher epoch, that gateway overwrote the other's state instead, and the other reported only its unacked days.
- **Fix.** A summary names its writer, and a replica fences another one in the same epoch. A fenced gateway then compares all its days with the central ones. So does one that began on empty aggregators, if it had acks before or the winner's recording starts earlier.
- **Rejected.** Comparing with the promise's claimant would fence the winner of two concurrent claims at the loser's replica. Refusing a push below the held version misses two writers that advance in step.
- **Limit.** A gateway that restarts between writing to the empty aggregators and being overwritten has forgotten the loss.
- **Cost.** 10 bytes in each summary. It needs both gateways and the aggregators upgraded.
- **Test.** `cases.TestSecondGatewayAfterACentralLossIsFencedAndListed`

## Unreplayed joined day becomes refund

**The sales of an unreplayed joined day also count as refunds (fixed later).**

- **Found by** the fault checker with seed 814. After a disk loss and a replay, a store's refunds were 1,012,544,873 cents too high, with sales and footfall right. It depends on timing: two reruns of the seed passed.
- **Cause.** The day before the replay's first had 5 sales of exactly that sum, which were posted late, so it was compared together with the next five days. Those had 5 replayed cancellations of a slightly larger sum. `computeVoidOffset` took the shortfall for cancellations that the lost gateway had refunded. The replayed days are a gap, which the checker cleared.
- **Earlier release.** The test fails in commit 2bed0dd too, where a replay of the omitted day then [counts twice](#replay-in-parts-counts-twice). Now that replay corrects the sums.
- **Wrong guess.** That a refund counted twice. The cells by return date were right before the disk loss.
- **Rejected, by reading.** No offset while a joined day has no quarantined transaction. A joined day may have had no transactions, and a whole replay would then lose its offset, and so its [right net sales](#replayed-void-changes-net-sales).
- **A fix needs** to tell a joined day that awaits its replay from one without transactions, although neither has a cell.
- **Test.** `gateway.TestReplayThatOmitsAJoinedDayAddsNoRefund`, expected to fail
- **Later.** The marked test passes since [the signed balance](../decisions/signed-balance.md) replaced these rules.

## Unsynced disk loss is exact

**A disk loss before the first connection left the day exact (fixed later).**

- **Found by** an independent tester (a model), on real processes. A gateway that had never connected restarted on an empty disk at noon. The day was exact with 40,000 of 100,000 cents.
- **Cause.** No node has a record of the first disk, so the restart cannot be told from an installation at noon.
- **Fix.** The check of a [partly recorded first day](coverage.md#partly-recorded-first-day-is-exact) makes it a gap once the next trading day shows the usual hours.
- **Open.** The day is exact until then. It stays exact if the lost hours usually have under 30 transactions, or on the store's `opened` date. A gap on that date would flag each store whose first day starts late.
- **Test.** `gateway.TestDiskLossBeforeTheFirstConnectionIsAGap`, and `gateway.TestDiskLossBeforeTheFirstConnectionIsAGapOnTheOpenedDate`, which is marked as expected to fail.
- **Replaced.** Every first day is now [unverified until its control totals agree](../decisions/downtime-and-first-day.md). The comparison with later days and its two tests are deleted, and the marked tests pass.

## Unsynced gateway is replaced

**The replacement of a gateway that never synced made no gap.**

- **Found by** an independent tester (a model). The day of the replacement was exact with 124,772 of 546,396 cents.
- **Cause.** Only a central state tells a new disk that it has a predecessor, and a store's first recorded day counts as whole.
- **Fix.** `replace-gateway` marks such a store in the catalog, which both a copied bundle and an enrolment carry. A disk that adopts no state at its first claim then lists its first day.
- **Limit.** A disk that is replaced without the command, or beside aggregators of an earlier release, gets no mark. The command says so.
- **Cost.** Catalog format 5 for that chain and that store's gateway.
- **Test.** `cases.TestReplacementOfAGatewayThatNeverSyncedListsItsFirstDay`

## Version falls after log damage

**Log damage lowered or reused a version.**

- **Found by** an independent tester (a model). The aggregators acked and ignored the next versions, or one number named two summaries.
- **Cause.** The salvage continued from the last intact progress record.
- **Fix.** A running process continues from its last published summary. At a start, the salvage's version counts as unsent, so a central version of that number causes a restore.
- **Cost.** None.
- **Test.** `gateway.TestLogDamageWhileRunningLowersNoVersion`, `TestSalvageAtTheStartSendsNoUsedVersion`

## Void of adopted transaction

**Gateway: void of adopted transaction.**

- **Found by** an independent tester (a model). After a restore, a void with lines refunded an adopted return again, and
  control totals hid the loss of one without.
- **Cause.** A void of an unknown id was taken to have no original, although the adopted cells may hold it.
- **Fix.** The void waits, and its day and the unreplayed days of the window before it are gaps until the original is
  replayed. Control totals do not end them.
- **Cost.** One such void can make up to a window of days partial, until its original's day is replayed or they are
  cleared.
- **Test.** `internal/gateway`: TestVoidOfAnAdoptedTransactionIsAGapUntilItsDayIsReplayed.

## Void refunds adopted return again

**After a restore, a void refunded again what an adopted return had refunded.**

An independent tester (a model) found it. A sale of 50,000 cents had refunds of 75,000 in an exact answer.

- **Cause:** A void subtracts only the returns and voids on this disk, and the unreplayed days mattered only if its original was unknown.
- **Fix:** The void takes effect, and its day, its original's and the unreplayed days between them are gaps. Their replay computes the void again.
- **Cost:** Such a void makes those days partial until they are replayed or cleared. One more checkpoint field.
- **Test:** `gateway.TestNewVoidOfAnAdoptedSaleListsTheUnreplayedDaysBetweenThem`
