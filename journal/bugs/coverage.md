# Bugs: Gaps and coverage

## Clear gaps false reason

**After a central loss, `clear-gaps` said that a store had never synced.**

- **Found by** the developers (models). The error advised a change of the store's `opened` date.
- **Cause:** It took version 0 as proof, which a store also has after the loss of every central disk.
- **Fix:** The error names both causes, each with its remedy.
- **Test:** `cases.TestClearGapsNamesALossAsACauseOfAMissingState`

## Close hides silence

**A close without control totals removed a silence gap.**

- **Found by** an independent tester (a model). A day that lost its afternoon became exact.
- **Cause.** Any close but the importer's explained silence.
- **Fix.** Only `sales_cents` or `footfall` does.
- **Cost.** A store with short days sends totals, or clears the gap, until those hours are usual.
- **Test.** `gateway.TestCloseWithoutControlTotalsExplainsNoSilence`

## Closed store late sales

**Closing a store lost late sales of its last day.**

- **Found by** an independent tester (a model).
- **Symptom.** `status` listed no problem, and the answer was exact with 623,656 of 628,838 cents.
- **Cause.** Late sales await a later day, which no answer expects of a closed store.
- **Fix.** After the closed date, their days count as withheld, in coverage and in `status`.
- **Cost.** None.
- **Test.** `cases.TestClosedStoreWithLateSalesIsUnfinished`

## Control totals verify dropped day

**Control totals verify a day whose cells and raw data are both gone.**

A developer (a model) found it by reading. After a central loss and damage to the cell file of a day past the correction window, true control totals ended the gap of a day with no sales left.

- **Cause:** The sums of the deleted raw data counted as received, although no cell held them.
- **Fix:** A dropped day's deleted sums are left out until a restore fetches the day, so the totals mismatch.
- **Cost:** None.
- **Test:** `gateway.TestControlTotalsDoNotEndTheGapOfADroppedDayWithoutRawData`

## Failed clearing makes day exact

**Gateway: failed clearing makes day exact.**

- **Found by** an independent tester (a model). A clearing that failed or was killed removed a gap and left no cleared
  one.
- **Cause.** The rejected file was replaced before the checkpoint with the cleared gap.
- **Fix.** The file is staged with the log position or version of its commit, and installed only if that is durable.
  Writing it after the checkpoint would be safe but not atomic, and putting it in the checkpoint would cost up to 4 MiB
  an hour.
- **Cost.** A rename and a directory sync for each snapshot. Tills wait for a checkpoint that has one.
- **Test.** `internal/gateway`: TestClearingIsAtomic, TestBatchWithManyRejectionsIsAtomic.

## Late closed date

**A late `closed` date hid anonymous sales.**

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** 500 anonymous baskets were missing from an exact answer.
- **Cause.** The aggregator guessed that an open day after the date was empty unless a cell or a reserve had changed. Anonymous baskets change neither.
- **Fix.** The guess is gone. A gateway that has the date omits the empty days itself.
- **Cost.** A gateway that stopped within a late window, before it had the date or its upgrade, leaves one `unfinished` day to clear.
- **Open.** Another tester found that a gateway of bba488e therefore never finishes closing: it withholds its current day, with or without sales. Its summaries are equal in both cases, so dropping that day would hide the anonymous sales again. Upgrading it, or clearing that day once it is off, ends the flag.
- **Test.** `cases.TestAnonymousSalesAfterTheClosedDateKeepTheirDayOpen`, `cases.TestNothingIsExpectedAfterAClosedDateThatWasAppliedLate`; `cases.TestStoreWithAnEarlierGatewayFinishesClosing`, expected to fail
- **Later.** The marked test passes: a gateway of bba488e is refused by its [protocol version](../decisions/protocol-version.md) until it is upgraded.

## Lowered window hides losses

**A lowered correction window hid lost refunds and late sales.**

- **Found by** a reviewer (a model), by reading the code. On real processes, lowering `correction_window_days` from 30 to 7 made a day exact that lacked a lost refund. In a unit test, the gap after a restore of both tiers omitted a day with lost late sales.
- **Cause.** Those ranges used the current window, but the lost transactions had been accepted under the earlier one.
- **Fix.** The checkpoint's optional `windows` field keeps the largest lowered window and the last date to which it applies.
- **Cost.** A loss up to a day after the change has the longer range.
- **Open.** A disk that never had the larger window, or whose checkpoint is lost, cannot know it. The catalog or the summary would have to carry that history, which was not tried.
- **Test.** `gateway.TestLoweredWindowKeepsTheCaveatOfALostReturn`, `gateway.TestLoweredWindowHidesNoLostLateSales`, `gateway.TestLossAfterALoweredWindowHasTheShorterCaveat`. `gateway.TestWindowThatIsLoweredBeforeAGatewayIsReplacedHidesNoLostReturn` is expected to fail.
- **Later.** The marked test passes: under [the signed balance](../decisions/signed-balance.md), a restore leaves its correction window unverified until it is proven.

## Offline store misses calendar change

**A store that missed a calendar change had wrong exact days.**

- **Found by** an independent tester (a model). After a change of the start hour, two days had 166,222 and 229,862 cents for 219,935 and 176,149, and some sales were 24 hours late.
- **Cause.** A record keeps the day and hour of the calendar at its arrival, and aggregators read those under the current one.
- **Fix.** When its calendar or time zone rules change, a gateway compares each record of its log with them, and lists the days that differ as `outdated_calendar`. Only a clearing ends that, since control totals cannot verify hours. A restore compares those days together, or a replay would count the moved sales twice.
- **Also.** A reconnecting gateway pushes before it reads the catalog, so aggregators refuse that push: see [cells-precede-catalog](catalog.md#cells-precede-catalog).
- **Rejected.** Folding again would disclose the difference between two folds. Listing every day after the change would make a store with no night trade partial for nothing.
- **Cost.** One scan of the log at the upgrade and at each such change. A new gap reason, which earlier aggregators show as 11.
- **Test.** `gateway.TestDaysOfAnOutdatedCalendarAreAGapUntilAClearing`, `TestReplayOfDaysOfAnOutdatedCalendarCountsNoSaleTwice`, `links.TestPushFromBeforeACalendarChangeWaitsForTheCatalog`

## Offline store new category

**A category that was added during an outage was exact without the offline store.**

An independent tester (a model) found it. That store booked the sales as `unknown`, and the answer had tight bounds around half the truth.

- **Cause:** Nothing said which days a store had recorded under an outdated catalog.
- **Fix:** When its catalog gains a category, the gateway looks for `unknown` lines since an aggregator last confirmed the catalog, and reports a caveat for those days. The time precedes a newer catalog in the protocol, so only a connection's next welcome confirms. Widening every new category's bounds by `unknown` was rejected, since it would never end; a gap was too, since the totals are right.
- **Later:** Another tester found that a category which was added and deleted again within the outage got no caveat. Any code that is new to the gateway now does.
- **Listed again:** A deleted category that was listed and deleted again within one outage left both catalogs equal. The compiler now appends an unused folded product for each such listing, which every release can read. Rejected: with a revision in each product, every deletion would cut off the gateways of earlier releases; a caveat for each deleted category after any two missed revisions would remove bounds on ordinary days.
- **Cost:** The sales stay under `unknown`; the category has null bounds and is not exact on those days. Three checkpoint fields, and one product code each time that a category is listed again.
- **Test:** `TestCategoryAddedDuringAnOutageIsNotExact`, `TestConfirmedCatalogLeavesNoCaveat`, `TestCategoryAddedAndDeletedDuringAnOutageIsNotExact`; `TestCategoryListedAgainAndDeletedDuringAnOutageIsNotExact`

## Old control totals end gaps

**Control totals from before a loss ended its gap.**

- **Found by** an independent tester (a model). After a backup, a clone or log damage, a day was exact without saved sales. On a new disk, one agreeing field ended a mismatch of another.
- **Cause.** Totals were discarded only for some of the days that became gaps.
- **Fix.** They are discarded for every adopted gap, every day that a restore lists, and the days of log damage. An adopted mismatch is also `gateway_replaced`, which only both totals end.
- **Cost.** The tills send those days' totals again.
- **Test.** `gateway.TestOldDiskEndsNoMismatchWithSupersededTotals`, `TestControlTotalsFromBeforeLogDamageDoNotEndItsGap`, `TestControlTotalsFromBeforeARestoreVerifyNoQuarantinedDay`

## Outage without whole hour

**An outage of 110 minutes was complete and exact (open for under an hour).**

- **Found by** an independent tester (a model). From 16:05 to 17:55 a store lost 31% of its day, and no gap was listed.
- **Cause.** Silence was counted in whole clock hours.
- **Fix.** The gateway also keeps a bit for each five minutes. Sixty silent minutes are a gap wherever they start, if the reference days usually have 30 transactions in them.
- **Failed.** The first version accepted reference hours with transactions in half of their minutes. The fault checker, whose sales come in bursts, then got a gap in a store that had lost nothing. They now need three quarters.
- **Still open.** A shorter outage, or one till of several, needs control totals. At a large store 30 transactions take two minutes, so a shorter threshold would list a late opening or a fire drill.
- **Why no threshold is complete.** A gateway receives the same bytes from a store whose till lost some sales and from one that never made them. Any threshold misses a shorter loss, and only the tills know the difference, which control totals report.
- **Cost.** About 120 bytes of checkpoint for each day.
- **Test.** `gateway.TestOutageOfAnHourIsAGapWhereverItStarts`; expected to fail: `TestOutageOfUnderAnHourIsAGap`

## Partly recorded first day is exact

**A store's first, partly recorded day was exact.**

- **Found by** an independent tester (a model). A gateway first started at 15:00 in a store that trades from 08:00. The day stayed complete and exact with 5 of its 12 hours.
- **Cause:** `before_recording` covers only whole days, and silence was measured only against earlier days, of which the first day has none.
- **Fix:** The empty hours before the gateway's start are compared with the nearest later days. If they usually have 30 transactions, the day is a `no_transactions` gap, unless it is the `opened` date.
- **Failure:** The first fix took the hours before `recording_since`. Another independent tester (a model) lowered that with one queued receipt of 08:30. `gateway.TestOneEarlyReceiptDoesNotEndTheGapOfAFirstDay`
- **Rejected by reading:** A gap for every recording that starts after the day does would flag each gateway that is installed before opening.
- **Cost:** An upgraded gateway lists its first day, however old. If that weekday opens later than the others and the gateway started in between, the gap is false, and lasts until two more such weekdays have ended.
- **Open:**
  - Nothing shows the usual hours before the next trading day. A disk that is lost before then leaves the day exact. `gateway.TestPartlyRecordedFirstDayIsAGapBeforeTheNextTradingDay`
  - Hours in which the gateway ran before its tills were connected look like a late first opening. Comparing those too was not tried. `gateway.TestFirstDayOfTillsThatConnectAfterOpeningIsAGap`
  - A receipt of the evening before makes that the first day, and the only reference of the day of installation. No fix was tried. `gateway.TestReceiptOfThePreviousEveningDoesNotEndTheGapOfAFirstDay`
  - A late opening or an early closing on that date alone, before the gateway's start, looks like unrecorded hours. Its gap needs control totals. `gateway.TestWholeFirstDayThatOpensLateIsNoGap`
- **Test:** `gateway.TestFirstDayWithUnrecordedTradingHoursIsAGap`, `gateway.TestGatewayInstalledBeforeOpeningHasNoGap`, `gateway.TestFirstDayIsComparedWithItsWeekday`
- **Replaced.** Every first day is now [unverified until its control totals agree](../decisions/downtime-and-first-day.md). The comparison with later days and its two tests are deleted, and the marked tests pass.

## Rejection on verified day

**Gateway: rejection on verified day.**

- **Found by** an independent tester (a model). Sales that were rejected after their day was verified made no gap.
- **Cause.** Verification ended the gap of any rejection, even a later one.
- **Fix.** The rejected list keeps the days with a rejection since their last control totals.
- **Cost.** Two fields in the rejected file. With one, a tester showed that a repeat of the sales alone ended the gap.
- **Test.** `internal/gateway`: TestOnlyLaterControlTotalsEndTheGapOfARejection.

## Removed closure hides outage

**Removing a wrong closure left that day's outage an exact 0.**

- **Found by** an independent tester (a model). The day stayed exact until the gateway's next release, and for good after a new disk.
- **Cause:** A summary said nothing of silence during a closure, so an aggregator could only remove silence. A new disk took every unlisted day as explained.
- **Fix:** A summary has `silent_closures`. An aggregator lists those that are trading days in its catalog, and a new disk adopts them. Sending them as `no_transactions` was rejected by reading: two years of closed Sundays pass the limit of 102 ranges, and joining them would flag trading days.
- **Cost:** One range in the summary for each silent closure, and a second search for silence at each release of a store with closures. After five years with a weekly closure, an idle version took 2,965 bytes of WAL instead of 93; the search was not timed. A gateway or an aggregator of an earlier release lacks the field, so the gap then still waits for the gateway's next release. So do the adjacent trading days of a run that is long enough only with the closure's days.
- **Second fault:** A new disk forgot that control totals explained a closure day, so its removal made a false gap. An independent tester (a model) of the fix found that. A new disk now takes a closure that the adopted summary does not list as explained. It does so only if the summary has `revisable_since`, since an empty list of an earlier release can also mean that the field did not exist. `gateway.TestNewDiskKeepsTheControlTotalsOfARemovedClosure`
- **Test:** `query.TestRemovedClosureIsAGapBeforeTheGatewayKnows`, `gateway.TestNewDiskListsTheSilenceOfARemovedClosure`

## Stateless store cannot be cleared

**After a restore, a corrected store id kept every past total partial.**

- **Found by** an independent tester (a model).
- **Symptom.** The removed id was behind for its whole history, `status` did not list it, and `clear-gaps` found nothing to clear.
- **Cause.** Accepting a restore makes a removed store expected, and a clearing needed a version. A removal also marked its stores whenever any other store was unavailable.
- **Fix.** A removed store can have clearings for version 0. Its days up to the last of them are a gap, which they clear as usual. A removal judges each store by its own availability.
- **Cost.** Those days are `complete`, and never exact. An aggregator of an earlier release still lists the store as behind. Revoking a mistyped id before a backup avoids all of it.
- **Tried and rejected.** Taking a store that is removed and empty in the backup for retired: its gateway can have synced for the first time since.
- **Test.** `cases.TestDaysOfARemovedStoreWithoutAStateCanBeCleared`, `cases.TestStoreThatIsRemovedBesideAnUnavailableOneLeavesNoTrace`

## Trading on closure day

**Sales on a closure day were missing from an exact answer.**

An independent tester (a model) found it. An offline store traded during a declared closure, and the day was a complete, exact 0.

- **Cause:** Coverage and comparisons expected no release on a closure day, but the gateway accepts its sales.
- **Fix:** A closure explains silence and ends like-for-like pairing; its hours must be released like any others. Rejecting the sales was not tried: a store that opens anyway must record them.
- **Cost:** A gateway that is off during a closure is behind until it reconnects or its days are cleared.
- **Test:** `TestClosureDoesNotExcuseAnUnreleasedHour`, `TestAbsentMemberIsNotZeroWhileAStoreIsBehindOnAClosureDay`

## Unreported late sale

**A late sale is missing from an exact answer until its store reports it (open for under 10 buyers, or offline).**

- **Found by** the developers (models), and repeated by an independent tester (a model). A sale for a closed day is
  missing from a complete, exact answer for up to an hour, or for as long as its store is offline.
- **Cause.** Only an hourly run listed the day, since an earlier version would time the sale.
- **Fix.** That reason holds for few buyers only. Once a day has gained `k` since the last run, the commit that saves them lists it as withheld.
- **Still open, under `k` buyers.** The answer can change before the next run only if a message depends on that one basket, which the privacy rules forbid. A message at a fixed, shorter interval narrows the hour but never closes it.
- **Still open, offline.** A store with such a sale and one without send the same messages: none. The only true answer is then a partial correction window for each offline store, and with 15 of them on an ordinary day no chain-wide answer of the last 30 days would ever be complete.
- **Cost.** One version for each such day and hour. The day leaves comparisons until the next run.
- **Test.** `gateway.TestLateSaleIsReportedBeforeTheNextRelease`, `TestLateSalesOfUnderTenBuyersCreateNoVersion`; expected to fail: `TestSingleLateSaleIsReportedBeforeTheNextRelease`
