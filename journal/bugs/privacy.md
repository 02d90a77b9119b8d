# Bugs: Privacy and folding

## Backup serves second fold

**A gateway on a backup shows one basket to a remote caller.**

An independent tester (a model) found it. Before it connects, it folds its pending sales again. Its released totals then differed from the central ones by the baskets that followed the backup, which may be one.

- **Cause:** `MayDifferFromCentral` trusted any disk with an acked version, and a backup has one.
- **Fix:** Cells that changed after a start and before any claim since are not served remotely either.
- **Cost:** Only a claim tells a backup from the current disk. So any gateway that restarts offline answers a remote `/v1/totals` or `/v1/cells` with 503 from its first released cell until it connects.
- **Test:** `gateway.TestCellsOfABackupMayDifferUntilTheNextClaim`

## Caveats disclose a basket

**The first caveats disclosed facts about one basket.**

An independent tester (a model) found it. They named the new category of one withheld basket, showed whether a voided basket had a coupon, and show the hour of a single folded coupon.

- **Cause:** They were computed from raw lines, with no threshold.
- **Fix:** An outdated catalog is reported only with a released cell of `unknown`, and then also ends `is_exact` by product. A void gets a caveat on any day that is known to have negative sales. **The single coupon is open:** a true bound needs the caveat in the version that has the cell. Marking every cell that could hold a negative category would disclose nothing, but would remove those bounds for good; it was not built. Two stores with equal cells, of which one has a coupon, can get equal answers only if both lose their bounds or one has false ones.
- **The single coupon, second attempt (by analysis, not built):** If the cells are equal, the answers must be, and only null is true for a coupon of any size. So either every folded cell loses its bounds, or the coupon is withheld. Withholding it until the day's close hides the hour in the caveat, but a busy store's `withholding` and `reserved_hours` would then change in that hour, or else comparisons would silently lack the line. It would also remove the hourly bounds of every department instead of one. A caveat on every open day hides the hour, and costs every store its live bounds. Each is worse than the one bit that leaks, which is about a cell of 10 or more shoppers.
- **Cost:** On a day with coupons, any void removes the bounds of refunds. A voided negative line that no cell or caveat shows still sets its own caveat.
- **Test:** `TestOutdatedCatalogIsReportedOnlyWithReleasedUnknownSales`, `TestCaveatsDoNotShowWhetherAVoidedBasketHadACoupon`; `TestCaveatsDoNotShowTheHourOfOneCoupon` is expected to fail.

## Downtime forces release

**A reconnection after a downtime published one basket.**

- **Found by** an independent tester (a model). The release was forced seconds after a transaction.
- **Cause.** The clock's step over the downtime counted as idle time.
- **Fix.** Idle time is running time. Restarting the timeout at each downtime was rejected: a store that is switched off every night would never be idle.
- **Cost.** A forced release comes later by the downtime.
- **Test.** `gateway.TestDowntimeIsNoIdleTime`

## Forced release shows few shoppers

**A forced release shows the total of a few shoppers (open).**

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** After 24 hours without a transaction, a closed day changes by exactly one late basket.
- **Why no fix is known.** Once a store is quiet, the central totals must equal its own. Take a quiet store that has
  reconciled, and add one sale. The totals must then differ by that sale, in whatever cell it is put.
- **Considered.** Noise, or waiting for ten shoppers, breaks that equality. Holding ten shoppers back only defers it:
  they too must leave when the store is quiet, and the next late sale is alone. Adding stores together before anyone can
  read them hides nothing if the others are quiet.
- **Two histories.** A store gets one late sale, and no other for a day. In one history it never trades again, and its totals must include that sale. In the other it trades a day later, and only waiting hides the sale. Its input is the same until it must decide, for any timeout.
- **Tests.** `gateway.TestIdleReleasePublishesNoLoneBasket` is expected to fail. `gateway.TestQuietStoreRevealsNoTotalOfFewShoppers` requires, on the same input, that the totals reconcile.

## Idle release times a sale

**The idle release timed the sale that it published.**

- **Found by** an independent tester (a model). Its version came exactly 24 hours after the sale's arrival.
- **Cause.** The deadline had a run of its own.
- **Fix.** A store becomes idle only as an hour closes, also for a remote settle.
- **Cost.** Up to an hour's delay.
- **Test.** `gateway.TestIdleReleaseWaitsForAnHourlyRun`

## Linked return lists a basket

**Gateway: linked return lists a basket.**

- **Found by** an independent tester (a model). With a receipt id, one remote return of many categories showed which the
  basket had.
- **Cause.** Only the lines whose category the sale had were booked on the sale's day.
- **Fix.** The whole return is. A void still shows the basket's total, as docs/concepts/privacy.md says.
- **Cost.** As in [category-edit-unlinks-returns](voids.md#category-edit-unlinks-returns).
- **Test.** `internal/gateway`: TestReturnDoesNotShowTheCategoriesOfItsSale.

## One person counts as several shoppers

**A cell can have under 10 people (open).**

- **Found by** the project's own docs; an independent tester (a model) listed the triggers.
- **Symptom.** An hourly cell states 10 shoppers for five people with two ids each, for one person's ten baskets under
  `anonymous_baskets: distinct`, or for one basket beside nine that a token holder posted.
- **Cause.** A transaction has one opaque id or none, and any holder of a till's token can write it.
- **Why no fix is possible.** Each of these inputs is, byte for byte, a valid input from ten people, whose cell the gateway must release.
  What the ids themselves can show is already handled: letter case, spreadsheet spellings, rounded numbers and missing values.
- **Considered.**
  - A higher threshold by default: a person can have any number of ids, and every chain would lose detail. `min_shoppers` offers it.
  - Counting only the most common shape of id in a cell: two cards have one shape, and chains with mixed ids would fold far more.
  - Removing `distinct`: it is off by default, and a chain without ids would release nothing.
  - Counting only local callers' transactions: tills are on other machines.
- **Test.** Expected to fail: `gateway.TestPersonWithTwoIDsCountsOnce`, `gateway.TestDistinctAnonymousBasketsOfOnePersonCountOnce`,
  `gateway.TestInventedShoppersDoNotCount`.

## Overflow rejection reveals baskets

**Gateway: overflow rejection reveals baskets.**

- **Found by** an independent tester (a model). The overflow rejection gave a remote caller the total of each withheld
  basket.
- **Cause.** It quoted a limit that followed the store's running total.
- **Fix.** The limit is not quoted. It is constant until 99.6% of the budget is used, and a power of two afterwards.
- **Cost.** None.
- **Test.** `internal/gateway`: TestOverflowRejectionDoesNotDependOnWithheldSales.

## Pages join different shoppers

**Two receipts with one number were joined across a header.**

- **Found by** an independent tester (a model), in a dry run.
- **Symptom.** With `columns.line`, rows with different shoppers on both sides of a header became one receipt.
- **Cause.** `joinPages` compared only line numbers.
- **Fix.** Different shoppers reject the receipt, as they do under one header.
- **Cost.** None.
- **Test.** `importer.TestPagesWithDifferentShoppersAreNotJoined`

## Posted lines hide negative hour

**Lines that were posted late gave a false bound.**

- **Found by** an independent tester (a model). The refund case was found by reading the other caveat kinds.
- **Symptom.** A line of -300 cents of hour 10 and one of 500 cents of hour 11 were posted to the next day. For hour 10 of both days,
  `sales_cents_low` was 1200, and the tills had 900. The fault checker had an exemption for negative postings, which hid it.
- **Cause.** Posted lines have no slot in the daily breakdown, and both hourly caveats summed them as one hour.
  Also, a negative refund that was posted late had its caveat by return date only on the day of payment.
- **Fix.** The hourly caveats group lines by their own day and hour. The day that books a refund gets the caveat of the day of payment.
  The checker's exemption is deleted.
- **Cost.** Null bounds on those booking days. No format changes, and days that are already released get no new caveat.
- **Tests.** `privacy.TestPostedSalesKeepTheirOwnHoursInCaveats`, `privacy.TestPostedNegativeRefundHasCaveatOnBookingDay`,
  `privacy.TestRefundCaveatOfEarlierRunIsCopiedToBookingDay`

## Postings are not summed

**Many small late postings gave a day a false change of +51%.**

An independent tester (a model) found it. Corrected receipts of 27 days were booked on one day, which stayed in comparisons. Conversely, a posting of 1% kept two days out of them if its day was smaller at the booking. A closed day under 10 shoppers counted as 0 in the total comparison.

- **Cause:** Each posting was judged alone, once, against its own day, and the receiving day got the same flag.
- **Fix:** The gateway counts the transactions that leave or enter each day, and compares the count with that day's baskets whenever either changes. A closed day that is withheld with no released sale is left out.
- **Cost:** Fold snapshot version 4. No new field leaves the store.
- **Test:** `TestManySmallPostingsIntoOneDayLeaveItOutOfComparisons`, `TestRepeatedPostingsFromOneDayAreSummed`, `TestShareOfAPostingFollowsTheSizeOfItsDay`, `TestDayThatAwaitsPostingIsLeftOutOfTheTotalComparison`

## Refolded cells are served remotely

**A rebuilt gateway served cells that the aggregators would never get.**

- **Found by** a review of the code (by a model).
- **Symptom.** Before its first claim, a rebuilt or replaced gateway gave a remote caller cells and totals that it had
  folded again. They can differ from the central ones by one basket.
- **Cause.** Released cells were taken to be public, although a restore discards these.
- **Fix.** `/v1/cells` and `/v1/totals` give a remote caller 503 while the disk has cells, and neither an ack nor a
  claim.
- **Still open.** A gateway on an old copy of its disk has an ack, and cannot tell the copy from a restart until it
  connects.
- **Cost.** A new store looks like a replaced one, so it gets the same 503 until its first connection.
- **Test.** `server.TestRemoteCallerGetsNoCellsBeforeTheFirstClaim`,
  `gateway.TestRebuiltCellsMayDifferUntilTheNextClaim`

## Remote correction leaves daily reports

**A corrected import from another machine left a window of gaps.**

- **Found by** an independent tester (a model).
- **Symptom.** After 65 or more rejected returns with dateless ids, the corrected import succeeded without a warning and 31 days stayed gaps.
- **Cause.** Their reports exceeded `maxReportCount` and became daily reports, whose ids a remote caller cannot list.
- **Fix.** Under `--no-id-check`, and for JSON Lines, such an id depends only on the day's receipts, so the corrected import computes and resolves it. A remote import also warns of a remaining gap.
- **Cost.** One more request while reports exist. A corrected file with further receipts on that day gets only the warning.
- **Test.** `importer.TestRemoteCorrectionEndsDailyReports`, `TestRemoteCorrectionEndsTheGapsOfManyRejectedReturns`

## Restart forgets late buyers

**A restart forgot the late buyers.**

An independent tester (a model) found it. Nine late buyers, a checkpoint and a restart, and nine more left their day exact until the next release.

- **Cause:** The count was in no checkpoint, and a start applies only the later log.
- **Fix:** The checkpoint has the buyers' hashes, as it has those of the fold.
- **Cost:** One more checkpoint field.
- **Test:** `gateway.TestLateBuyersCountAcrossARestart`

## Restore forces release

**A rebuild or an offline replay published one basket.**

- **Found by** an independent tester (a model). A closed day changed by one shopper's total.
- **Cause.** An empty buffer was taken for an earlier settle. A remote operator could also force a release by setting `closed` to yesterday.
- **Fix.** Both inferences are deleted, and a restore restarts the 24 idle hours.
- **Cost.** A settle before a restore must be repeated. A closed store releases its last remainder after 24 hours, or at a local settle.
- **Test.** `gateway.TestRebuildForcesNoRelease`, `TestRebuildAfterADowntimeForcesNoRelease`, `TestClosedDateLetsNoRemoteSettleForceARelease`, `TestEachCentralIncrementHasTenShoppersDespiteRestores`

## Settle withholds after first release

**After an upgrade from the first release, a small store's settle released nothing.**

- **Found by** an independent tester (a model). The store had 36 buyers, and still withheld 8.
- **Cause.** A remainder needs a day with sales, and the store had only multi-day cells.
- **Fix.** Failing such a day, a settle adds the remainder to the last multi-day cell, as a late posting.
- **Cost.** None.
- **Test.** `gateway.TestSettleAddsToAMultiDayCellIfNoDayHasSales`

## Shopper id letter case

**One id in two letter cases counted as two shoppers.**

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** Five people, each as `LOYALTY-n` and `loyalty-n`, made an hourly cell of "10 shoppers".
- **Cause.** Only email addresses were lowered, since other ids can be case-sensitive. But merging two people only folds
  more.
- **Fix.** Every id is lowered. A spelling whose earlier hash the fold still holds counts as anonymous, now only until
  the fold drops it and not until the next restart.
- **Still open.** [Other ways for one person to count twice](#one-person-counts-as-several-shoppers).
- **Cost.** A second HMAC for an id with capitals. For about a day after the upgrade, repeat shoppers with such ids
  count as anonymous.
- **Test.** `gateway.TestShopperIDCountsOnceInAnyLetterCase`,
  `gateway.TestStoredSpellingCountsAgainOnceTheFoldHasDroppedIt`

## Single refund is readable

**A single refund's amount can be read (open).**

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** A day's only return is that day's `refund_cents`. In a batch of ten returners, most revise different
  cells, so subtracting two versions gives single amounts.
- **Why no fix is known.** A day's refunds must equal the store's, and a late return must revise its old cell. With one
  returner in that day or cell, the figure or its change is that refund. So the exact total of a day forces the
  disclosure. The category and hour are a choice, made because analysts watch returns by both, and `refund_detail: day`
  removes them.
- **Considered.** Waiting for ten returners in a cell leaves ordinary days inexact for good. Merging the refund into a
  cell with sales changes nothing, since refunds are a measure of their own.
- **Test.** `gateway.TestSingleRefundIsNotReadable` is expected to fail.
