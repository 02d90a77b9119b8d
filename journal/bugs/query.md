# Bugs: Queries and bounds

## Behind in compared range

**A store that had not sent the compared range was not behind.**

An independent tester (a model) found it. A comparison was complete and exact without an offline store that had since closed.

- **Cause:** Gaps and withholding were checked in every range, and releases only in the first.
- **Fix:** `findProgress` checks every range.
- **Cost:** None.
- **Test:** `TestStoreIsBehindInTheComparedRange`

## Calendar cache is unbounded

**Two queries added 1 GB to the cache of calendars.**

- **Found by** an independent tester (a model).
- **Symptom.** With `compare_days` of decades and 20 time zones, the resident set went from 56 to 1,291 MiB, and stayed.
- **Cause.** Each calendar kept 1.2 KB for every day that was ever asked for, even if only its slots were needed.
- **Fix.** Slots are computed without that entry, and all calendars share a bound of 64 MiB, at which they are emptied.
- **Cost.** Past the bound, days are computed again.
- **Test.** `layout.TestCalendarsShareOneBoundedCache`

## Caveats remove true bounds

**The first caveats removed bounds that were true.**

An independent tester (a model) found it. A return that was voided at once, a ninth range of days, a coupon beside a complete category, or any closed store in the chain made exact figures null.

- **Cause:** Refunds were tested line by line; every caveat kept 8 ranges; a department's caveat ignored which categories had their own breakdown cell; and the chain's time stood for "some day is cut by hour".
- **Fix:** Refunds are summed by cell, hour and category first. An unconditional caveat keeps up to 128 ranges. A daily caveat lists its complete members, which the breakdown already shows. Only a row with unpaired hours can have a closed store.
- **Cost:** One more caveat field, for the first 64 categories of a department. A category without a breakdown cell at one store with a folded coupon still has no bounds for the chain.
- **Test:** `TestReturnThatIsVoidedBeforeItsReleaseLeavesNoCaveat`, `TestCaveatsOfManyDaysLeaveTheDaysBetweenExact`, `TestCompleteCategoryKeepsItsBoundsBesideCoupons`, `TestUnselectedClosedStoreRemovesNoBound`

## Closure days become references

**A closure with a few transactions hid a later outage.**

- **Found by** an independent tester (a model). After a refit of five weeks with 2 pickups a day, a whole day's till outage was an exact 0.
- **Cause:** Closure days with a transaction were reference days, so the usual count fell from 200 to 2.
- **Fix:** Only trading days are references.
- **Cost:** None.
- **Test:** `gateway.TestClosureDaysAreNoReferenceDays`
- **Failure:** The fix left the fault checker's model on the old rule, so `TestPromisesHoldUnderFaults` failed. The first disputed gap was a real till outage of two trading hours, with a usual count of 34, or 28 with a closure as a reference. The model now has the new rule.

## Comparison drops repeated hour

**A comparison of an open day dropped an hour after a change of clocks.**

An independent tester (a model) found it. The earlier day's repeated hour was missing, with tight bounds, until the later day closed.

- **Cause:** An open day listed only its own slots as known, and a pair intersects the two lists.
- **Fix:** A slot that the day lacks is known once its local time has passed.
- **Cost:** None.
- **Test:** `TestOpenDayIsComparedByLocalTime`

## Comparison omits folded row

**A comparison omits a row whose only cells are folded ones of the earlier range.**

- **Found by** an independent tester (a model) of the bounds.
- **Symptom.** By store, with a category filter and a bound in `columns`, a store with folded earlier sales had no row. The total's bound included them, and the answer was not exact.
- **Cause.** `hasHiddenCells` read only the query's own range, though the manual says that a row with only folded cells is listed.
- **Fix.** It reads every side that the columns use. Rows under a caveat had the same mistake, and are now listed for any of the ranges.
- **Cost.** Such a comparison has more rows. The reference model of the property test had the same rule, and changed with it.
- **Tests.** `query.TestComparisonListsARowWithOnlyFoldedEarlierSales`, `query.TestComparisonListsARowWhoseEarlierFoldedSalesCancelOut`

## Empty selection without quorum

**A node with an old catalog and no quorum answered an exact 0.**

An independent tester (a model) found it. A region had gained its first store in a revision that the node had missed.

- **Cause:** A query that selects no store read no shard, so no barrier confirmed the revision.
- **Fix:** Such a query needs the barrier of any one shard.
  The first fix looked only at whole batches. Another tester put such a query beside one with `allow_partial` whose stores were all unavailable, so the rule now applies to each query.
- **Cost:** One round of barriers for a query that selects nothing.
- **Test:** `TestEmptySelectionNeedsAQuorum`, `TestEmptySelectionBesideAPartialQueryNeedsAQuorum`

## Exact with unallocated earlier range

**A comparison was exact with unallocated sales in the earlier range.**

An independent tester (a model) found it. `is_exact` was true beside an unallocated `sales_cents_previous`. A readable export trusted it, and showed +45% for equal days with no folding note.

- **Cause:** `HasUnallocated` tested only the first side.
- **Fix:** It tests every side.
- **Cost:** None.
- **Test:** `TestUnallocatedSalesOfTheEarlierRangeAreNotExact`

## Excess breaks footfall bounds

**A restore's excess left false bounds of footfall by hour.**

An independent tester (a model) found it. The excess cancelled a basket of one hour and added one to another, and the second hour's `footfall_high` was too low.

- **Cause:** Caveats did not apply to the footfall of a row without a category, since a coupon cannot make that negative.
- **Fix:** An unconditional caveat of a negative hour removes those bounds too.
- **Cost:** So does the same caveat from a day cell whose coupons outweigh its sales.
- **Test:** `query.TestExcessThatHidesACancellationRemovesHourlyBoundsOfFootfall`

## Excess hides negative line

**A department's sales were above their upper bound after a gateway restore.**

A long run of the fault checker found it. Late sales with coupons were quarantined after a restart on an old disk. Control totals ended the gap, and a department's true sales were above `sales_cents_high`.

- **Cause:** The quarantine releases its excess as one net sum in the day cell. The sum was positive, so it set no caveat, although one department's part was negative and the other's was above the sum.
- **Fix:** An adjustment says whether its sales or refunds may hide a negative part: if its days have a quarantined negative line or cancellation, or deleted raw data. Its cell then gets the caveats of unknown signs.
- **Cost:** Null bounds by product or hour on such days, even if the negative line was in the adopted cells. No format changes. An excess that an earlier release has recorded has no caveat.
- **Test:** `TestExcessThatHidesANegativeLineHasCaveats`, `TestExcessOfPositiveLinesHasNoCaveat`, `TestExcessBesideACancellationHasCaveatsOfSalesAndRefunds`, `TestExcessThatHidesANegativeRefundHasCaveatsOfRefunds`, `TestExcessOfDeletedRawDataHasCaveatsOfSalesAndRefunds`

## Expiry changes comparison

**Hourly retention changed a comparison, and replicas disagreed meanwhile.**

An independent tester (a model) found it. With 90 days of hours, a week against last year lost today's hours from both sides at each replica's next checkpoint.

- **Cause:** An unfinished day was cut by hour for as long as a replica happened to hold the earlier hours.
- **Fix:** An offset beyond `hourly_retention_days` never uses hours, so such a day is left out of both sides on every node. A refusal was rejected: it would fail every dashboard page of such a chain that includes today.
- **Cost:** Such an unfinished day is not compared until it closes. A store that stopped in mid-day so long ago that the earlier hours expire still leaves the comparison at a checkpoint; it is listed as behind. `TestComparisonOfADayThatStaysOpenUntilItExpiresDoesNotChange` is expected to fail.
- **Test:** `TestComparisonBeyondRetentionIsTheSameBeforeAndAfterExpiry`
- **Later.** The marked test passes: a comparison [uses no hours that may have expired](../decisions/retention-in-comparisons.md).

## Filtered outdated rows are exact

**With a product filter, the rows of an outdated catalog are exact.**

- **Found by** an independent tester (a model) of the caveats.
- **Symptom.** By category, with a filter of the new category and `unknown`, the answer was exact with 18,000 of that category's 36,000 cents. Its bounds were null.
- **Cause.** `hasMisplacedSales` ignored a query with a product filter. Only the total was then tested, and it has both categories.
- **Fix.** It ignores only a filter without `unknown`. There the test of the total finds the missing sales.
- **Cost.** None.
- **Test.** `query.TestFilteredRowsOfAnOutdatedCatalogAreNotExact`

## First day restart drops comparison

**A restart after a store's first sale dropped that day from comparisons.**

- **Found by** an independent tester (a model). The comparison was null.
- **Cause.** `recording_since` came from the current process's start.
- **Fix.** The checkpoint saves the last start that preceded the first transaction.
- **Cost.** One checkpoint field.
- **Test.** `gateway.TestRestartAfterTheFirstSaleKeepsTheRecordingStart`

## History turns days into zeros

**Earlier history made the days after it exact zeros.**

- **Found by** an independent tester (a model). That lasted until the next hourly release.
- **Cause.** `recording_since` moved at once, and silence only at a run.
- **Fix.** One version has both.
- **Cost.** None.
- **Test.** `gateway.TestEarlierHistoryListsTheSilenceAfterItAtOnce`

## Lift ignores inexact control

**A lift's `is_exact` ignored its control.**

An independent tester (a model) found it. It was found by reading the code.

- **Cause:** Only a partial control changed the summary.
- **Fix:** Both sides must be exact.
- **Cost:** None.
- **Test:** `TestLiftIsExactOnlyIfBothSidesAre`

## Long day breaks hour bounds

**The extra hours before a start-hour change had false bounds.**

An independent tester (a model) found it. On the day with 28 hours, the last four had tight bounds that excluded the day cell.

- **Cause:** The day cell widened only the first 24 slots, on the assumption that later ones repeat a label.
- **Fix:** It widens every slot with a label of its own.
- **Cost:** None.
- **Test:** `TestExtraHoursOfALongDayHaveBounds`

## Moved or lost day shown as zero

**A day with moved or lost sales was shown as 0.00.**

- **Found by** an independent tester (a model).
- **Symptom.** A readable export gave 0.00 to a store whose day was posted late. It and the dashboard did so for a cleared loss. The dashboard's
  series did so for a posted-late day if the range also had a day before the recording.
- **Cause.** The export had no reason for an empty row under either cause. The dashboard took a cleared loss for a cleared silence, and looked for a
  late posting only if that was the range's most severe absence.
- **Fix.** Both say *Lost or zero* or *Posted late or zero*. The same mistake was in two more places: a series whose range has both days of a posting, and
  so is exact; and an export with a comparison, which gives such a store a row of zeros.
- **Cost.** A reply does not date its late postings, so each empty day of such a store has that label. A cleared silence stays 0.
- **Wrong guess.** I first emptied every row of zeros. But without a comparison a row exists only if it has cells, and its zero returns are real.
- **Test.** `analyst.TestDayWithMovedOrLostSalesIsNoZero`

## Negative parts break bounds

**Bounds excluded the truth when a folded cell had a negative part.**

An independent tester (a model) found it. With coupons, a category that sold showed an exact 0 with bounds 0 to 0. A return that was voided and entered under another category did the same to refunds.

- **Cause:** Bounds took every part of a folded sum as positive, and a sum of 0 as no cell.
- **Fix:** The gateway reports a caveat for the day and the folded product, and the aggregator makes the bounds of the rows that split that product null. Hourly and daily caveats are separate, so a breakdown that gives coupons their own cell keeps daily figures exact. Sending the negative sum was rejected, since it can be one shopper's coupon. So was one mark for a whole store, which would have removed every bound for good.
- **Cost:** Null bounds on such days, at every level above the store. A new summary field, which discloses that a released cell has a negative part, and fold snapshot version 4.
- **Earlier days:** Days that an earlier gateway folded have no caveats, and their cells cannot show a negative part: a folded 200 is the same for sales of 200, and for 300 with a coupon of 100. The only sound rule gives every such day an unconditional caveat,
  which ends the bounds and the exactness of all category history, also in chains without coupons. I first judged that worse than a false bound. It is now built, since a bound must be true:
  a gateway that upgrades a state below version 4 adds those caveats to its days. A gateway that c5e1586 has upgraded can usually [bound the date](../decisions/inherent-limits.md). Otherwise the chain file's `bounds_from` states it.
  A conditional caveat would keep more, but misses parts that cancel. Aggregators that omit caveats are [refused](../decisions/protocol-version.md).
- **Test:** `TestCancelledFoldedSalesAreNeitherZeroNorExact`, `TestBoundsContainRawBasketsWithNegativeLines`, `TestNegativeCategoryWithABreakdownCellKeepsDailyBounds`

## Negative refund offset by another hour

**A negative refund had no caveat if another hour's refund offset it.**

A model found it by reading. The void of a negative sale and that of a positive one, paid in different hours, left in one batch. By return date, the first hour's lower bound was false.

- **Cause:** Linked refunds were summed by day of payment before their sign was tested.
- **Fix:** They are summed by hour of payment. A reversal has the hour of its refund, so those still cancel out.
- **Cost:** Such a batch also loses its bounds by sale date.
- **Test:** `gateway.TestNegativeRefundOfOneHourHasACaveatBesideAPositiveOneOfAnother`

## Old move splits bounds

**The second release's category move split replicas' bounds.**

- **Found by** an independent tester (a model).
- **Symptom.** One node gave 612,543 and another 111,791 at one version.
- **Cause.** That release adds the category to an existing rest product, and stored sums assumed that no list gains an earlier category.
- **Fix.** Sums record each list's length, and are rebuilt if it no longer matches.
- **Cost.** The sums are rebuilt once at the upgrade.
- **Tried and rejected.** Refusing such a catalog: the output directory has committed it by then, and no later revision could be installed.
- **Test.** `sums.TestSumsAreOutdatedOnceAFoldedProductGainsAnEarlierCategory`

## Open day compares withheld hour

**An open day's comparison takes a withheld hour for an empty one (fixed later).**

An independent tester (a model) found it. An hour had 10 shoppers a week ago and has 9 today, who wait in the pool. The change was -20% with bounds of no width, for a true +16%.
The answer is `partial` and lists the store under `withholding`. At most `min_shoppers` - 1 shoppers of a store-day are missing, so it matters at small stores and early in the day.

- **Cause:** Bounds cover released cells only, and a comparison stops at the reserve's hour but not at a pooled one.
- **Considered, and not built:**
  - The gateway names its pooled hours, as it does the reserve's. That shows the hour of a single basket.
  - No upper bound for a side with an open day. It is sound, and applies to every such side, since any hour without a cell may be pooled.
    No fall of today would have a direction, even chain-wide, and *Falling* would be empty for each range with today in it.
  - Stopping before the first hour without a cell that usually has one. A store with a borderline first hour would drop out of today's comparison on many ordinary days.
- **Test:** `TestBoundsOfAnOpenDayContainItsWithheldHour` is expected to fail.
- **Later.** The marked test passes: a side with an open day has [no bounds](../decisions/bounds-of-unknown-amounts.md).

### A fix that was built and rejected

It left an hour out of both sides if either day had no cell in it and had withheld sales or a day cell. That selects hours by their sales: it also removes
each hour that fell from many shoppers to a few, or rose from a few to many. The bug omits a few shoppers, while the fix's error had no limit.

These are the total changes from 08:00 to 13:00 on real processes, with bounds where they have a width. Every basket is 5.00.

| Shoppers an hour | Tills | Commit 2bed0dd | With the fix |
|---|---|---|---|
| 20, but one hour has 9 against 10 | -1.1% | -11.1% | 0.0% |
| 200, but two hours have 3 today | -39.4% | -40.0% | 0.0% |
| 200, but four hours have 6 today | -77.6% | -80.0% to -77.6% | 0.0% to +12.0% |
| 200, but two hours had 3 a week ago | +65.0% | +65.0% to +150.0% | -34.0% to 0.0% |

- Each new figure is right for the remaining hours, which `compared_count` counts. But for the second row the dashboard showed
  "Sales 3,000.00, A week earlier 3,000.00, Total change 0.0%", with no sign that hours were left out.
- The bug's test still failed, with an upper bound of 0 for a true 4000.
- With two of four aggregators upgraded from 2bed0dd, the four gave four different chain totals for the same versions. Raising `pairing_version` lets every comparison of today
  get 503 during an upgrade, and cannot change what an earlier aggregator answers from its own shards.

**Wrong guess:** that the rule was sound because the references of the sums, the queries and the fault checker agreed with it. They had been given the same rule, and the bug's test
had been replaced by one of that rule. Check another attempt against the tills' figures for all four rows. It should widen the bounds and keep the hours.

## Raised retention splits comparisons

**After a raised retention, replicas gave different comparisons.**

An independent tester (a model) found it. Retention was lowered and raised again while one aggregator was down. Its change for today was +136,574, and the others' +14,871, at equal versions.

- **Cause:** Whether an open day is cut by hour followed the current setting, and then the hours that each replica happened to hold.
- **Fix:** Raising the setting records the first day that the shorter one cannot have expired, and no comparison uses earlier hours.
  The lowest retention ever, which the catalog already had, was rejected: after one mistaken edit, today would never again be compared with last week.
- **Cost:** Catalog format 5 after a raise. A replica that still has those hours no longer compares them. A raise that an earlier release applied is not known.
- **Test:** `TestComparisonAfterARaisedRetentionIsTheSameWithAndWithoutExpiry`

## Refund before its sale removes bounds

**A refund that arrived before its sale removed the bounds of refunds.**

The fault checker found it, as a caveat without a cause.

- **Cause:** The sale's arrival reverses the unlinked refund. Unlinked lines were tested one by one, although the refund and its reversal left in one part.
- **Fix:** They are summed by hour and category first, as linked refunds are.
- **Cost:** None. If the refund was released before its sale arrived, the reversal still sets the caveats, since the fold no longer knows which cell holds the refund.
- **Test:** `gateway.TestRefundThatArrivesBeforeItsSaleLeavesNoCaveat`, `TestReversalOfAReleasedUnlinkedReturnHasACaveat`

## Result version matched by prefix

**A request for result version 21 got version 2.**

- **Found by** an independent tester (a model).
- **Cause.** The `Accept` header was searched for the media type as a substring.
- **Fix.** Whole media types are compared.
- **Test.** `analyst.TestResultVersionMustMatchAsAWhole`

## Shut store in unfinished day

**A shut store's whole earlier day counted against an unfinished day.**

An independent tester (a model) found it. One shut store of ten turned a morning's total change of -10% into -31%.

- **Cause:** A day without trade was known in every slot, future ones included.
- **Fix:** A closure day is cut at its release. A closed store sends nothing, so the coordinator passes the chain's time, and `CopyAtTime` cuts the day there. The median store's time alone was rejected: in a majority outage it would drop a closed store from a complete answer.
- **Cost:** One optional field in the sub-query. While a range has not ended, a shard with a closed store reads the current day without its preparation. Between an hour's end and its release, the closed store is one hour ahead of the others.
- **Test:** `TestShutStoreCountsOnlyTheHoursThatHavePassed`

## Side depends on other columns

**A side was 0 or null depending on the other columns.**

An independent tester (a model) found it. Adding a refund column turned folded sales into 0, and true zero sales into null.

- **Cause:** A side counted as having cells if any accumulated measure was not 0.
- **Fix:** On a compared side, each measure is judged by itself and by sales. Net sales keep a value if either part has one, so rows still add up. The first fix applied this to the value of the range too, and the fault checker caught it: a row with only refunds lost the footfall of 0 that a plain query gives it.
- **Cost:** A compared side of sales is null, not 0, in a row of an unfinished day that has only refunds.
- **Test:** `TestSideDoesNotDependOnTheOtherColumns`, `TestRowWithOnlyRefundsHasTheSameValuesInAComparison`

## Stalled bodies lock out queries

**Stalled request bodies made an idle aggregator refuse every query.**

- **Found by** an independent tester (a model).
- **Symptom.** With 170 stalled bodies, 30 of 30 small queries got 503.
- **Cause.** A body could take the memory that is kept for small requests, and hold it for 2 minutes.
- **Fix.** A body over 256 KiB may not take that memory, and a sender that stalls for 15 s is cut off.
- **Cost.** On a node that is over four fifths full, a query of over 256 KiB gets 503.
- **Test.** `server.TestStalledBodiesLeaveRoomForSmallQueriesAndAreCutOff`

## Stalled body blocks listings

**Some stalled clients were not cut off.**

- **Found by** an independent tester (a model).
- **Symptom.** Two stalled resubmissions blocked the gateway's listings for 2 minutes, and a batch that stalled in its
  first 64 KiB stayed as long.
- **Cause.** Only the rest of a large batch had a deadline, and a listing read its body while it held a permit.
- **Fix.** Every body is read with a deadline of 10 s for each read, before any permit is taken.
- **Cost.** None measured.
- **Test.** `server.TestStalledBodyIsCutOffAndBlocksNoListing`

## Top rows pruned by peer

**A peer pruned the top rows of a total change.**

An independent tester (a model) found it. With six aggregators, three returned the wrong top stores by `sales_cents_total_change`.

- **Cause:** An empty earlier total is null unless some selected store has history. A peer judged that from its own shards, saw only nulls, and kept the first store ids.
- **Fix:** No column that depends on the total is pruned, by the coordinator or by the peer.
- **Cost:** Such a ranking sends one record for each store.
- **Test:** `TestTopRowsByTotalChangeAreTheSameOnEveryNode`

## Upgrade mixes comparison rules

**During an upgrade, one comparison mixed the rules of two releases.**

An independent tester (a model) found it. Each node paired its own shards' days by its own rules, under one sub-query version.

- **Cause:** Nothing in a sub-query named the rules.
- **Fix:** Both messages carry `pairing_version`, and a node of this release fails a comparison that depends on a difference. Refusing every comparison was rejected: half way through six aggregators, no node could have answered one. Commit c96d0c9 cannot be told from the previous release, so its other differences remain; the upgrade guide says so.
- **Cost:** Such comparisons can get 503 until the upgrade ends.
- **Still open:** Beside c96d0c9, an old and a new aggregator give different comparisons, even with three nodes and no sub-query. No change to the new node can alter the old one's answer, and a refusal only sends the client to the old one. `TestComparisonIsTheSameBesideTheSecondRelease` is expected to fail.
- **Test:** `upgrade.TestTopRowsByABoundAreRightBesideTheFourthRelease`, which requires the refusal of all such peers
- **Later.** The marked test passes: an aggregator of c96d0c9 is refused by its [protocol version](../decisions/protocol-version.md).

## Zero for missing row

**A row without cells was 0 although a store had not sent its days.**

An independent tester (a model) found it. A category that only an offline store sold was 0, with bounds 0 to 0. In the same way, an export showed a silent store as 0.00 and -100% beside the note "Not received".

- **Cause:** The state of an empty side came from the counts of compared hours, and a wholly missing store-day is in no count.
- **Fix:** Coverage lists each selected store's missing and silent days as caveats, and an empty side is null if one applies to its row. Counting missing hours in the scan was rejected: it reads neither unavailable stores nor days before the first cell, and it would change the records that peers exchange.
- **Cost:** More nulls. The caveats are computed only for a result that has an empty side.
- **Test:** `TestRowWithoutCellsIsZeroOnlyIfEveryStoreHasSentItsDays`, `TestSilentDayWithoutCellsIsNotZero`
