# Bugs: Voids, returns and conflicts

## Cancellation hides voided copy

**An earlier cancellation hid the voided copy of a recorded sale.**

- **Found by** an independent tester (a model).
- **Symptom.** A later POSLog export had the sale as `Voided`, after a cancellation with its number. The sale still counted, without a conflict.
- **Cause.** Both have no items, so the voided copy was dropped as a duplicate of the cancellation.
- **Fix.** A cancellation is no copy of a later transaction.
- **Also.** A `Voided` copy with only `BeginDateTime` passed for an earlier cancellation, and is now compared
  (`TestVoidedCopyWithoutAnEndTimeIsCompared`). A conflict in a file without items also made today a gap
  (`TestPOSLogCancellationDoesNotHideAVoidedCopy`).
- **Cost.** A sale that reuses the number of a `Voided` transaction without an end time is rejected.
- **Test.** `importer.TestEarlierCancellationDoesNotHideAVoidedCopy`

## Category edit unlinks returns

**Gateway: category edit unlinks returns.**

- **Found by** an independent tester (a model). Adding or deleting a category moved later returns to their own day.
- **Cause.** A line was linked only if the sale had its product code, which two revisions resolve differently.
- **Fix.** A return with a category that its sale lacks revises the sale's day cell. Records of earlier versions keep
  the old rule, so that their reversals meet them.
- **Cost.** Such a return loses its category and hour. One flag in the log.
- **Test.** `internal/gateway`: TestReturnIsLinkedAcrossACategoryEdit, TestVersion3LinksKeepTheirMeaning.

## Control totals hide malformed void

**Control totals end the gap of a malformed void.**

An independent tester (a model) found it. The void names a sale of an earlier day, which control totals need not count. After the daily close, the voided sale counts in an exact answer.

- **Cause:** `listVoidDays` needs the transaction of an entry, and a malformed line has none.
- **Fix:** The parser keeps the type and `original_id` of a malformed void. Its entry lists the original's day too, and control totals end the gap of no rejected void, including one that is dated before its original.
- **Cost:** Such a gap lasts until the void is corrected, resolved or cleared. The entry has one more field. A line whose `type` is unreadable is not taken for a void.
- **Test:** `gateway.TestControlTotalsDoNotEndTheGapOfAMalformedVoid`.

## Control totals hide rejected void

**Gateway: control totals hide a rejected void.**

- **Found by** an independent tester (a model). The daily close ended the only gap of a void that was rejected as a
  conflict, and its sale counted in an exact answer.
- **Cause.** Totals need not count the void of another day's sale, and that sale's day was not listed.
- **Fix.** The entry lists its original's day, and totals do not end its gap while it is in the list.
- **Cost.** The operator must resubmit, resolve or clear it.
- **Test.** `internal/gateway`: TestControlTotalsDoNotEndTheGapOfARejectedVoid.

## Deleted void counts twice

**A restore subtracted a deleted void a second time.**

- **Found by** an independent tester (a model), on real processes. A void with lines cancelled a sale of the day before. The disk was lost, and only the void's day was replayed. Checkpoint damage 35 days later lowered net sales by the void's 7,777 cents.
- **Cause.** The quarantine withholds a void without its original through `margins.Unlinked`, which a restore derived only from the log. The sums of deleted raw data had the void as an ordinary refund, so it became an excess. `--rebuild` always had this bug, and checkpoint damage gained it when the `released` file began to keep those sums.
- **Fix.** The daily sums have the optional `unlinked_voids`, from which a restore sets that margin.
- **Cost.** A restore now withholds what the quarantine withheld before it, even where accepting it was right by chance. Of 83 random runs with two faults, one changed: its total is 1,373 cents high over days that are gaps, as it is without the second fault.
- **Open.** The sums that an earlier release deleted lack the field. `refunded_earlier_cents` cannot replace it, since it includes linked voids and has no units. `gateway.TestRestoreDoesNotRefundAVoidThatAnEarlierReleaseDeleted`, expected to fail
- **Test.** `gateway.TestRestoreDoesNotRefundADeletedVoidThatALostDiskCancelled`
- **Later.** The marked test passes since [the signed balance](../decisions/signed-balance.md) replaced these rules.

## Duplicate moves refund after raised window

**A duplicate moves a refund after the correction window is raised (fixed later).**

- **Found by** a reviewer (a model), by reading the code, and reproduced in a unit test. A return that was outside the old window moves from its own day to its sale's, while that sale's raw data is retained. It counts once.
- **Cause.** A duplicate updates its links under the current window, and no record has the window of its arrival.
- **Rejected.** Ignoring duplicates would leave a link unrepaired that log damage has lost.
- **Test**, expected to fail. `gateway.TestDuplicateMovesNoRefundAfterTheWindowIsRaised`
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a duplicate updates links only on an unproven day.

## Lagging replica reopens resolved conflict

**A fenced gateway's report at a lagging replica reopened resolved days (fixed).**

**Finder.** A developer (a model), by reading, while fixing [the restart case](#restart-reopens-resolved-conflict).
Only a unit test has shown it.

**Symptom.** A replica has saved a conflict for days 4 to 5, but lacks the version that adopts it. It receives a report
of day 100. Days 4 to 100 are then listed, also at an up-to-date replica: a false gap. No true gap is lost.

**Cause.** The replica knows of no adoption, so it records the report in the old generation, whose range only grows.

**Fix.** The fix of the restart case waits only for an adoption on the replica's own disk, so it did not help. A report now passes a read
barrier before it is recorded. After the barrier's timeout of 1 s it is recorded anyway, so a true gap is never delayed longer, and the
false gap remains possible only at a replica that cannot catch up in that time.

**Cost.** One round trip between aggregators for each report of a fenced gateway.

**Tests.** `replica.TestReportAtAReplicaThatMissedTheAdoptionListsNoAdoptedDays`, `replica.TestReportIsRecordedAfterItsBarrierTimesOut`.

## Later void makes mismatch

**Gateway: later void makes mismatch.**

- **Found by** an independent tester (a model). Voiding a return on a later day, or a released sale before the tills'
  report, made a lasting `control_total_mismatch`.
- **Cause.** The ways in which tills may count voids lacked both.
- **Fix.** The daily totals keep the later voids of returns and of released sales, by time, and control totals may precede any of them.
  The upgrade adds them from the log.
- **Cost.** A list in each day's totals, by 10 minutes. A first fix kept only sums, and a tester showed a mismatch
  at the second later void.
- **Test.** `internal/gateway`: TestLaterVoidOfAReturnKeepsItsDayVerified,
  TestLaterVoidOfAReleasedSaleMayBeLeftOutOfItsTotals.

## Links cost

**What atomic commits and content-based links cost the tills.**

`storesum bench gateway`, three alternate pairs on 4 cores of a busy machine (load average 20 to 50).

| Figure | Before | After |
|---|---|---|
| One transaction, p50, ms | 1.76, 1.24, 0.67 | 1.44, 2.20, 0.62 |
| One transaction, p99, ms | 6.52, 4.38, 1.56 | 5.00, 7.66, 1.45 |
| Batches, thousand transactions a second of ingest | 143, 136, 207 | 117, 120, 149 |
| CPU a transaction, µs | 23.6, 23.7, 16.2 | 24.6, 24.1, 20.3 |
| Disk, MB | 53.6 | 53.8 to 53.9 |

The latency of one transaction differs by less than the noise. Batches are 12% to 28% slower. The likely cause, not
profiled: a sale takes 7 index lookups instead of 2, and each return has its sale's links checked at the commit. The
second build also had that hour's fixes of restores.

On an idle machine, the median loss was 21%; see [the figures](../decisions/fourth-release-figures.md). In those runs the storm benchmark's
oracle, which still had the old comparison rules, refused 13 to 20 of about 50 checked answers. It was corrected afterward, and the timings were not repeated.

## Malformed void before its sale

**A malformed void did not list the day of a sale that the disk lacked.**

An independent tester (a model) found it. The sale arrived after the void, or was in the cells that a restore adopted. Only the void's day was a gap, and the sale's day was exact without the refund. A rejected return, and a void with a wrong time, never listed their sale's day.

- **Cause:** `addOriginalDay` looked the sale up once, at some rejections of voids, and the entry did not keep `original_id`.
- **Fix:** The entry of each rejected void or return keeps it, and each release looks up the missing originals. Their days are gaps for as long as the entry's own. After a restore, a void without an original lists the unreplayed days, as a waiting one does.
- **Cost:** Two fields in the rejected list, and one lookup an hour for each such entry. Entries of an earlier release lack the id.
- **Test:** `gateway.TestMalformedVoidListsTheDayOfASaleThatArrivesLater`, `TestMalformedVoidOfALaterSaleEndsWithItsCorrection`, `TestMalformedVoidListsTheDayOfAnAdoptedSale`, `TestRejectedReturnListsTheDayOfItsSaleWhileItsOwnDayIsAGap`, `TestVoidWithAFutureTimeListsTheDayOfItsSaleUntilThatIsCleared`

## Offline void leaves sale day exact

**A void before a new disk's first connection leaves its sale's day exact.**

An independent tester (a model) found it. The void has lines and gets 200. Its refund counts on no day until a replay, and only the days of the replacement are gaps.

- **Cause:** The quarantine holds the void. `listAwaitedDays` covers only rejected voids, and `listUnlinkedCaveats` only returns.
- **Fix:** A quarantined void without an original that is later than the adopted cells lists the same days as a rejected one. A caveat would not do, since the original may be a return, whose void changes the refunds by return date too. A void on an intact day, which the quarantine does not hold, had the same fault, and is now rejected until the replay (`TestVoidOnAnIntactDayWaitsForAnAdoptedOriginal`).
- **Cost:** Up to a window of days is partial until the replay. The margins have one more field. `TestVoidOfAnAdoptedReturnBeforeTheFirstConnectionIsNoSecondRefund` had expected the original's day to be no gap.
- **Test:** `gateway.TestVoidBeforeTheFirstConnectionFlagsTheDayOfItsSale`.

## Old void cancels new sale

**Gateway: old void cancels new sale.**

- **Found by** an independent tester (a model). A sale that reused a deleted sale's id was cancelled by that sale's
  void, or its own void subtracted the old sale's return.
- **Cause.** Voids and returns matched by id alone.
- **Fix.** A void applies only to a transaction dated at most 10 minutes after it, and a return of a deleted sale to no
  other. A reuse that is dated before the old void is a conflict.
- **Cost.** None.
- **Test.** `internal/gateway`: TestOldVoidIgnoresAReusedID.

## Refund move from a day without cells

**A recovered refund counted twice while it moved to its sale's day.**

- **Found by** the fault checker's test, in one run after 1,020 faults had shown nothing: two versions had one refund more than the tills had sent.
- **Cause.** A recovered refund is first booked on the day of its payment, and evidence later moves it to its sale's day. The day of payment had too few shoppers for a cell,
  so its amounts had been posted to a later day. The sale's day gained the refund at once, while the subtraction waited for the next posting. A disk loss in that wait kept the excess until the next control totals.
- **Wrong guess.** I first blamed the guessed day of payment in `queueUnbookedRefunds`. The versions showed the excess before that adoption.
- **Fix.** A move between sale dates is booked on the next day with a cell to which the day's amounts can have been posted (`findBookingDay`), so both sides leave in one version.
  Changing `findRefundDay` would do it too, but for every quiet day, with no loss.
- **That fix was incomplete,** and the checker failed again. After a settle, the day with the cell can be open, and the subtraction waited for its close.
  A correction of refunds now leaves on an open day too (`gateway.TestRefundThatMovesFromAnOpenDayCountsOnce`).
- **Test.** `gateway.TestRefundThatMovesFromADayWithoutCellsCountsOnce` has 80 cents for 40 without the fix.
  Of 2,500 new histories (from 300000), two have an extra flag, with and without the fix: 300306 and 301464.

## Rejected refund lists unrelated days

**The void of a rejected sale listed the whole correction window.**

The fault checker found it, after the fix of [the malformed void](#malformed-void-before-its-sale). A restored gateway with a stopped clock rejected sales and their voids, and listed every unreplayed day of the window. Control totals for those days, which nobody had replayed, then mismatched.

- **Cause:** A void's original counted as possibly adopted although it was in the rejected list.
- **Fix:** A void whose original is rejected too lists only its own days. It costs nothing.
- **Wrong guess:** That `cases.TestRejectedSalesAreAGapOnTheirDayOfArrival` failed for the same cause. Its misdated batch has returns, whose sales' day is rightly a gap, so the test changed. Exempting a return that is dated long before its sale was undone: that date may be wrong, and the day was exact without the refund.
- **Test:** `gateway.TestVoidOfARejectedSaleListsNoUnreplayedDay`

## Rejected return gap outlives its day

**The sale's day of a rejected return stayed a gap.**

An independent tester (a model) found it. Control totals ended the gap of the return's own day, but the sale's day needed new totals too.

- **Cause:** The entry listed its original's day independently of its own.
- **Fix:** A release forgets the original once the entry's own days are verified, since their totals count the refund.
- **Rejected:** Only omitting that day from the listing. The entry's eviction would have listed it again.
- **Cost:** None.
- **Test:** `gateway.TestTotalsOfARejectedReturnsDayEndTheGapOfItsSale`

## Report between close voids

**A day report between two voids of the same ten minutes becomes a mismatch.**

An independent tester (a model) found it. The tills count voids as cancellations. The day is verified after the first void, and a lasting `control_total_mismatch` after the second.

- **Cause:** `mergeLaterVoids` merges the voids of ten minutes, so `listReports` loses the report that had agreed.
- **Fix:** The first 256 times of a day's later voids are kept to the second. Only further ones are merged.
- **Cost:** Up to 256 more entries in a day's totals. A report between two voids past that limit, or in one second, can still be a mismatch.
- **Test:** `gateway.TestReportBetweenTwoCloseVoidsStaysVerified`.

## Restart reopens resolved conflict

**A fenced gateway's report after a restart reopens resolved days.**

**Finder.** The fault checker, with seed 804. An independent reviewer (a model) traced it.

**Symptom.** A store had adopted and resolved a second-gateway conflict for 08-21 to 08-30. All aggregators restarted.
Before the store's first commit, a fenced gateway reported 09-10. The store then adopted 08-21 to 09-10, under the old
number plus 1: a false gap.

**Cause.** `advanceFencedDays` checked only `isReady`. A replica is ready before it commits, so `store.committed` and
`store.visible` were nil. `getMinConflictNumber` started no generation, and the old range was merged as unadopted.

**Wrong guess.** The developer first blamed the checker's 14-day replay, and extended it. The reviewer rejected that
change, which hid the bug.

**Fix.** A report waits while the replica has fsynced an adoption that is not visible, and its visible state is behind
its announced one (`isAdoptionPending`). To wait for the commit alone is not enough: `recordFencedDays` keeps the dates
that the visible summary has not adopted. The report is unconfirmed while it waits, so F1 and F2 hold.

**Cost.** Such a report waits for the publication and the next maintenance, which runs every 250 ms. No format changes.

**Tests.** `replica.TestReportBeforeTheFirstCommitListsNoAdoptedDays` and
`replica.TestReportWaitsForThePublicationOfTheAdoptionButNotOfLaterVersions` fail without the fix. With it, the
exhaustive search of exclusion, 20,000 simulation seeds from 80400000 and the fenced-gateway tests of
`test/faults/cases` pass. The checker's seed 804 was not rerun, and the case was not repeated on real processes.

[A lagging replica](#lagging-replica-reopens-resolved-conflict) caused the same false gap.

## Resubmitted conflict counts twice

**Gateway: resubmitted conflict counts twice.**

- **Found by** an independent tester (a model). Two resubmissions with different suffixes counted a sale twice.
- **Cause.** A conflict that failed again got a second entry under its suffixed id.
- **Fix.** A failed resubmission updates its own entry. The record keeps the suffix's length, so the till's retry is a
  duplicate. Matching by content and id prefix was rejected: `1` and `12` can be equal sales.
- **Cost.** A flag and a field in the log; one index lookup a transaction.
- **Test.** `internal/gateway`: TestResubmittedConflictCountsOnce.

## Resubmitted void misses later conflict

**A resubmitted void stayed on the wrong conflict.**

An independent tester (a model) found it. Three sales share an id. The third's void was resubmitted before that sale arrived, so it voided the second for good, in an exact answer.

- **Cause:** `checkSharedOriginalID` saves the void under the second's suffixed id. Only the voids of an id's first owner were reassigned, and only that owner's day became a gap while the third was rejected.
- **Fix:** A void that has a suffix of its own was resubmitted, so a later conflict can take it over too. The day of whichever transaction holds the void is a gap until then.
- **Rejected:** Saving the void under the id that was sent. The index finds only 256 voids of one id, and log damage could move the void to the first owner.
- **Cost:** One more index lookup for each earlier conflict of the id. A void that was sent with a suffixed `original_id`, and whose own id was a conflict, is read as if it had been sent without that suffix.
- **Tests:** `gateway.TestResubmittedVoidMovesToALaterConflict`, `TestDayOfAConflictIsAGapWhileItsVoidMayMeanARejectedOne`, `TestVoidsOfASharedIDHaveOneResultInAnyOrderOfArrival`

## Return before its sale

**Gateway: return before its sale.**

- **Found by** an independent tester (a model). A return that arrived before its sale stayed on its own day.
- **Cause.** A return was linked only at its arrival.
- **Fix.** Each commit updates the links of the receipts that it touches, with an undo and a copy of the return.
- **Cost.** If the return was released, its reversal leaves in the day cell. Two flags in the log.
- **Test.** `internal/gateway`: TestReturnBeforeItsSaleIsLinked, TestTotalsDoNotDependOnOrderBatchingOrCatalogEdits.

## Return of posted sale loses its day

**The return of a posted sale counted on its own day.**

An independent tester (a model) found it. A day under 10 shoppers was posted to the next. After a rebuild, or in a second import, a return of one of its sales was booked at its own time, and both days were exact.

- **Cause:** A restore and the end of the window drop the routes. The fold then looked only at the sale's own day, which has no cell.
- **Fix:** It takes the nearest day with sales among those that postings connect with the sale's. Only their sum is exact.
- **Cost:** None.
- **Test:** `gateway.TestReturnOfAPostedSaleRevisesTheDayThatBookedItAfterARebuild`

## Return rejected before its sale

**A return that was rejected before its sale's import left the sale's day exact.**

- **Found by** an independent tester (a model).
- **Symptom.** With dateless ids, the sale's day lacked the refund and had no gap.
- **Cause.** An original that neither the import nor the gateway had gave no day.
- **Fix.** Such a return makes its whole correction window a gap, as it already did from another machine.
- **Cost.** Those days are `partial` until the return is corrected or resolved.
- **Test.** `importer.TestReturnThatIsRejectedBeforeItsSaleMakesItsWindowAGap`

## Reused id drops waiting void

**A reused id dropped a void that waited for its original.**

- **Found by** an independent tester (a model), on real processes. The void's sale later counted, in an exact answer.
- **Cause.** Any saved transaction counted as the correction of the rejected ones with its id. A sale or return had that effect too.
- **Fix.** A void that lacks only its original keeps waiting, and becomes a conflict when that arrives, as in the other order of arrival. It is still replaced by a transaction with its `original_id` or, if it has lines, by a return.
- **Failure.** At first the entry of a mistyped `original_id` outlasted its correction, and a resubmission could void a later sale with that id. Another independent tester (a model) found it. A void with the same `id` and `time` is now the correction, so two different voids that share both still cannot be told apart: `gateway.TestWaitingVoidSurvivesAnotherWithItsIDAndTime`, expected to fail.
- **Not changed.** Any other rejected transaction needs a correction, which a gateway cannot tell from a reuse of its id.
- **Test.** `gateway.TestWaitingVoidSurvivesTheReuseOfItsID`, `gateway.TestVoidWithACorrectedOriginalIDMakesNoGap`
- **Later change.** The guess that a void with the same `id` and `time` is a correction is deleted, and that test passes. The waiting void stays, and is no gap. If its original ever arrives, it becomes a `conflict` and a gap, and voids nothing by itself. So a correction now needs a resolve.

## Reused id hangs gateway

**Gateway: reused id hangs gateway.**

- **Found by** an independent tester (a model). A return with the id of a deleted, cancelled sale hung the gateway.
- **Cause.** The undo of the old cancellation copied the return, so it never ended the recursion.
- **Fix.** The old void no longer applies, and links are updated in one pass, without recursion.
- **Cost.** None.
- **Test.** `internal/gateway`: TestReturnWithTheIDOfADeletedCancelledSale.

## Torn batch skips waiting void

**Gateway: torn batch skips waiting void.**

- **Found by** an independent tester (a model). A kill during a log write left a waiting void unapplied, even after the
  retry.
- **Cause.** Recovery kept any prefix of a commit, and a duplicate did not release the voids that waited for it.
- **Fix.** Each record of a commit but the last has a flag, and recovery drops an unfinished commit. A duplicate
  releases waiting voids too.
- **Cost.** A flag in the log, under state version 4. See [links-cost](#links-cost) for the latency.
- **Test.** `internal/gateway`: TestLogWriteCutAtAnyByteIsAtomic.

## Torn batch undoes void

**Gateway: torn batch undoes void.**

- **Found by** an independent tester (a model). A kill during an unacknowledged batch undid a void that had got 200.
- **Cause.** The undo of a cancellation and the void's new effect are two records, and recovery could keep only the
  first.
- **Fix.** The atomic commit of [torn-batch-skips-waiting-void](#torn-batch-skips-waiting-void).
- **Cost.** None further. A disk that writes sectors out of order still gives a `damaged_log` gap.
- **Test.** `internal/gateway`: TestLogWriteCutAtAnyByteIsAtomic.

## True totals mismatch beside voids

**True control totals were a mismatch beside voids.**

A random load with control totals found both cases. Net sales were right, and the day stayed a gap.

- **Cause:** A report had to apply the later voids of sales and of returns up to one time, although the manual lets a till choose for each. And if the cells had refunded a void that a replay cancelled, a restore after that day's deletion found a shortfall with no margin to explain it.
- **Fix:** Two more reports are accepted: all later voids of one kind, and none of the other. A shortfall that is equal in sales and refunds, and within a deleted day's cancellations, counts as that difference.
- **Cost:** None.
- **Test:** `gateway.TestControlTotalsMayKeepLaterVoidedSalesAndDropLaterVoidedReturns`, `TestVerifiedDayWhoseVoidTheReplayDecidedOtherwiseSurvivesItsDeletionAndARebuild`

## Two voids depend on order

**Gateway: two voids depend on order.**

- **Found by** an independent tester (a model). Net sales depended on the order of two voids of one sale.
- **Cause.** The first void to arrive decided which returns were subtracted.
- **Fix.** The earliest void decides. A void is saved without its effect, which a derived record carries.
- **Cost.** One more log record a void.
- **Test.** `internal/gateway`: TestEarliestVoidDecides, TestTotalsDoNotDependOnOrderBatchingOrCatalogEdits.

## Two voids of shared id revive a part

**Two voids of a shared id revived the return of an exchange.**

An independent tester (a model) found it. Two exchanges shared an id, and the second one's void arrived first. All was voided, but an exact day had a refund.

- **Cause:** The effect of the later void stood for the earlier one. A second visit of the part found that effect reassigned to the conflict, and undid it.
- **Fix:** Beside a reassigned void, only an effect with the void's own time stands for it.
- **Cost:** None.
- **Test:** `gateway.TestTwoVoidsOfASharedIDVoidBothExchanges`

## Unknown void stays rejected

**After a restore, a void of an unknown id stays rejected after a whole replay.**

An independent tester (a model) found it. The void has lines, and names a receipt that the store never had. Its refund counts only if it is sent again, and control totals that omit it end its gap.

- **Cause:** `checkVoid` rejects it while a day is not replayed, and only the arrival of its original resubmits it. `listVoidDays` skips waiting voids.
- **Fix:** Each release resubmits such a void once no day of its window is unreplayed (`resubmitUnknownVoids`). Control totals end the gap of no rejected void.
- **Cost:** One scan of the rejected list a release, after a restore.
- **Test:** `gateway.TestRejectedVoidOfAnUnknownIDCountsAfterAWholeReplay`.

## Void before its conflict

**A void that arrived before its conflict stayed with the id's first owner.**

A model found it by reading. A till reused an id, and the second sale's void arrived before that sale. The first sale was refunded, the second counted, and after the resubmission both days were exact. The test also showed that the void of a resubmitted exchange spared its later parts.

- **Cause:** A void's original was chosen once, at its arrival. Parts were looked up under the suffixed id of the first.
- **Fix:** The log's content decides: a void means the latest saved transaction with its id before it. Saving the conflict undoes the effects on the first owner. Until then, the days of the owner, the conflict and the void are gaps. Parts are found by their sent id and time.
- **Cost:** Up to two more index lookups for each voided transaction. No format changes, so a void that an earlier release misapplied moves only if its receipt is sent again.
- **Test:** `gateway.TestVoidOfAConflictHasOneResultInEitherOrderOfArrival`

## Void cancels later owner of shared id

**A void of a shared id cancelled a sale that was dated after it.**

- **Found by** an independent tester (a model), on real processes. Two sales shared an id, and the earlier one arrived second, as a conflict. A void between them cancelled the later one if that followed within 10 minutes, and the day was exact after the resubmission.
- **Cause.** The tolerance for till clocks made the id's first owner a candidate, and the latest candidate won. A conflict had no tolerance, so the result depended on the order of arrival.
- **Fix.** The tolerance applies only if no transaction with the id precedes the void. A void that arrived before the conflict makes gaps, and moves at the resubmission.
- **Cost.** If the void's clock really was slow, the resubmission voids the earlier transaction, as it did in the other order of arrival. A void that an earlier release misapplied moves when it is sent again.
- **Test.** `gateway.TestVoidOfASharedIDPrefersAnEarlierConflictToALaterOwner`, `gateway.TestDayOfALaterOwnerIsAGapWhileItsVoidMayMeanARejectedConflict`

## Void of conflict cancels other sale

**Gateway: void of conflict cancels other sale.**

- **Found by** a model that reviewed the fix of [resubmitted-conflict-counts-twice](#resubmitted-conflict-counts-twice). When a till reused an id, the
  void of the second sale refunded the first, on an exact day.
- **Cause.** The void's `original_id` found only the id's first owner.
- **Fix.** A void that follows a conflict with its `original_id` is a conflict too. Its resubmission voids the renamed
  sale. A return still means the first owner.
- **Cost.** One index lookup a void.
- **Test.** `internal/gateway`: TestVoidOfAConflictSparesTheFirstOwnerOfItsID.

## Void of new return makes lasting gap

**The void of a return from after a restore made lasting gaps.**

An independent tester (a model) found it. Both followed the restore, yet their days became `gateway_replaced`, and control totals did not end that.

- **Cause:** `addVoidDay` compared a voided sale's time with the horizon, but not a voided return's.
- **Fix:** It compares the start of the return's hour, which the void's effect has.
- **Cost:** A new return in the horizon's own hour still counts as possibly adopted.
- **Test:** `gateway.TestVoidOfAReturnFromAfterARestoreIsNoGap`

## Void of return leaves negative refund

**Gateway: void of return leaves negative refund.**

- **Found by** an independent tester (a model). Voiding a return whose sale was deleted left its refund on one day, and
  a negative one on another.
- **Cause.** Without the sale's record, the reversal was booked as unlinked.
- **Fix.** It is booked on the sale's day, which its own record has.
- **Cost.** None.
- **Test.** `internal/gateway`: TestVoidOfAReturnOutlivesItsSale.

## Void of void is second refund

**The void of a void was a second refund.**

An independent tester (a model) found it. Both got 200, and the day was exact with the amount subtracted twice.

- **Cause:** A void is no original, so its id passed for an unknown one, and the second void counted as a return of its own lines.
- **Fix:** Whichever of the two arrives second is rejected, with a gap. A till may mean a reversal or a repeat, so neither is guessed.
- **Cost:** Two index lookups a void.
- **Test:** `gateway.TestVoidOfAVoidIsRejectedInEitherOrder`

## Void sent as return counts twice

**A rejected void's refund counts twice if it is sent as a return.**

An independent tester (a model) found it. After a restore, the rejection of a void advises to send its refund as a return. Once the earlier days are replayed or cleared, both count, and the day is exact.

- **Cause:** A return with another id leaves the void waiting. `resubmitUnknownVoids`, or the arrival of the original, then records it.
- **Fix:** The rejection advises a return with the void's id, which resolves the waiting void. A return under another id is another refund, which is no bug: only an id shows that two transactions are one, and the same holds without a restore. Matching by amount would drop a second, equal refund.
- **Test:** `gateway.TestRefundOfARejectedVoidThatIsSentAsAReturnCountsOnce`, `TestReturnUnderAnotherIDThanAWaitingVoidIsAnotherRefund`.

## Void spares part of earlier conflict

**A void spared a conflict that precedes its id's owner.**

An independent tester (a model) found it with random orders of arrival, in 6 of 300 cases. An exchange is a conflict with a later-dated sale. Its void arrived before the resubmission, and the exchange's return stayed in an exact answer. Without lines, the void stayed `invalid` through every resubmission.

- **Cause:** Only conflicts that are dated after the id's first owner could have a void. Any other void counted as a return of its own lines.
- **Fix:** `selectOriginal` is the one rule for new and saved voids: the latest transaction with the id up to the void. A conflict that takes over a void also undoes the refund of its lines.
- **Cost:** Such a void is now a `conflict` until it is resubmitted. No format changes.
- **Tests:** `gateway.TestVoidWithLinesVoidsAnExchangeThatPrecedesTheOwnerOfItsID`, `TestVoidsOfASharedIDHaveOneResultInAnyOrderOfArrival`

## Void stops at missing part

**A void stops at the first missing part of a receipt.**

- **Found by** a reviewer (a model), by reading the code, and reproduced in a unit test. Without `ID/2`, a void of `ID` leaves `ID/3` counted. The arrival of `ID/2` voids both, and a rejected `ID/2` is a gap meanwhile.
- **Cause.** The id index has only hashes, so parts are found by trying consecutive numbers.
- **Rejected.** An index by prefix would also void an unrelated `12/345` with the time of `12`, and a fixed number of further lookups would only move the limit.
- **Also rejected.** A `receipt_id` field is unambiguous, but leaves the wrong total to every till that follows the documented ids.
- **Fix.** The index by prefix after all, with the time in its key. The first objection needs a transaction with the bare id `12` in the same second, and already held for `12/2`. A number with a leading zero is no part.
- **Cost.** An id that ends in `/N`, with N from 3 on, takes a second decoding, one more lookup and one more index entry. In three runs of 90,000 one-line sales, on an in-memory disk and a loaded machine, recording one took 3.2 to 4.0 µs instead of 2.5 to 2.9. With other ids it took 2.3 to 2.8 µs, against 2.5 to 2.9.
- **Test.** `gateway.TestVoidCoversThePartsAfterAMissingOne`

## Void without id is lasting gap

**A void without an id leaves a lasting gap.**

An independent tester (a model) found it. The void's day and its sale's stay gaps after the corrected void and true control totals.

- **Cause:** Control totals end the gap of no malformed void, and neither a correction nor `POST /v1/rejected/resolve` can name an entry without an id. This is a fault of the fix for malformed voids.
- **Fix:** The entry keeps the id of its recorded original, and any saved void of that resolves it. Without a recorded original, control totals end its gap. The entry has one more field.
- **Test:** `gateway.TestControlTotalsEndTheGapOfACorrectedVoidWithoutAnID`.

## Voided receipt parts stall tills

**Gateway: voided receipt parts stall tills.**

- **Found by** an independent tester (a model). One batch with many parts of a voided receipt stalled every till.
- **Cause.** Each arriving part read all earlier ones.
- **Fix.** Links are updated once a commit.
- **Cost.** A commit that touches such a receipt still reads each of its parts once.
- **Test.** `internal/gateway`: TestVoidOfManyPartsTakesLinearTime.

## Voids with constant original id

**Gateway: voids with constant original id.**

- **Found by** an independent tester (a model). Of the voids with lines that shared one unknown `original_id`, only the
  first counted.
- **Cause.** The others passed for second voids.
- **Fix.** Each is a return until the original arrives. One that may repeat the void of a deleted transaction waits.
  Saving it without lines failed the order test: it made a reused id a conflict.
- **Cost.** None.
- **Test.** `internal/gateway`: TestVoidsWithOneUnknownOriginalEachCount.

## Waiting void cancels later sale

**Gateway: waiting void cancels later sale.**

- **Found by** an independent tester (a model). The void of a rejected receipt waited, and cancelled a sale of 10 hours
  later that got its id.
- **Cause.** A void matched by id alone.
- **Fix.** A void that is dated over 10 minutes before its original stays rejected, and both days are gaps.
- **Cost.** A void from a till whose clock is that far behind its sale's must be corrected.
- **Test.** `internal/gateway`: TestVoidNeverCancelsALaterSale.

## Waiting void discarded

**Gateway: waiting void discarded.**

- **Found by** an independent tester (a model). A clearing or an eviction dropped a waiting void, and its sale then
  counted on an exact day.
- **Cause.** Such an entry is no gap, and was removed like any other.
- **Fix.** A clearing keeps it. Waiting voids may keep half of the list, and evicting one makes gaps of the window
  before it.
- **Cost.** Over about 7,000 waiting voids make gaps.
- **Test.** `internal/gateway`: TestWaitingVoidIsNotDiscarded, TestEvictedWaitingVoidLeavesAGap.
