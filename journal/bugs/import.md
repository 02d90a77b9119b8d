# Bugs: Import

## Accepts shifted row

- **Found by** an independent tester (a model). An unquoted `1,250.00` before an empty last column was read as 1.00.
- **Cause.** Empty surplus fields were always allowed.
- **Fix.** They are allowed only if every row has them, which costs such a file one more pass.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestShiftedRowWithAnEmptyLastFieldIsRejected.

## Batch unlinks returns

**Gateway: import batch unlinks returns.**

- **Found by** an independent tester (a model). A 2 MiB batch boundary decided whether an imported return revised its
  sale's day.
- **Cause.** The window was measured from the clock, unless the batch was history.
- **Fix.** It is always measured from the return's time.
- **Cost.** None.
- **Test.** `internal/gateway`: TestLinkWindowIsMeasuredFromTheReturn.

## Conflict after business date

- **Found by** an independent tester (a model). After `business_date` was added, receipts that were never recorded were
  conflicts for good.
- **Cause.** An id matched before a number and time did, and nothing gave a free id.
- **Fix.** A match needs the time. If the id's holder is another receipt of the import, the new one gets an id with its
  time of day, and originals are found by business day.
- **Cost.** None.
- **Test.** `internal/importer`: TestAddedBusinessDateRecordsReceiptsWhoseIDIsTaken.

## Conflicts with earlier reading

**Import: an unchanged file conflicted with an earlier release's reading.**

- **Found by** an independent reviewer (a model).
- **Symptom.** A POSLog receipt with a count and a weight, imported again after the upgrade, was a conflict. Its message said to import the
  recorded copy again, which was that same file.
- **Cause.** Earlier releases [read an item's last `Quantity`](poslog.md#weight-replaces-count).
- **Fix.** A receipt that has exactly the units of that reading is a duplicate, with a warning. The message of any other conflict gives both copies' totals, and names
  `POST /v1/rejected/resolve`.
- **Cost.** 16 bytes for each receipt. The recorded units stay as they were.
- **Test.** `importer.TestCountAndWeightThatAnEarlierReleaseRecordedIsADuplicate`, `importer.TestRemediesOfAConflictWithAnEarlierReading`

## Counts receipts twice

- **Found by** an independent tester (a model). Receipts under another lane, and a headerless overlap of one row,
  counted twice.
- **Cause.** Identity was the id, and equal rows were always further items.
- **Fix.** The same number, time and totals under another lane or zone are a conflict, and so is another number in one second of
  one lane. A receipt that consists of equal copies is rejected, unless its subtotal, other receipts or `writes_equal_rows` show that
  the till writes equal rows.
- **Open.** For a till that does write them, the file with the overlap is byte for byte an ordinary export, so any rule that
  rejects it rejects that till's files daily. `columns.line` decides it. One or two receipts under another identity also count twice
  if their times lack seconds, or if they have another number and no lane: a busy store has such pairs of distinct sales.
- **Failed attempt.** One receipt with the same number, second and total under another lane was evidence at first. Two generated imports of
  ten lanes each, whose numbers follow the clock, then had 7 false conflicts in 100,000. It now takes two in succession, or one at an end of the lane's day.
- **Cost.** Lanes that are imported separately and look alike need `--no-id-check`. A small file whose only equal rows are a whole
  receipt can need `writes_equal_rows`. At first that hit 22 of 4,882 generated cafe receipts in daily files of 30, so a till without
  quantities over 1 now counts as one that writes a row for each unit. One that has both quantities and equal rows still needs the key.
- **Test.** `internal/importer`: TestReceiptsUnderAnotherLaneAreConflicts, TestSingleReceiptUnderAnotherIdentityIsAConflict,
  TestReceiptAtAWholeMinuteUnderAnotherZoneIsAConflict,
  TestOverlapOfOneRowWithoutAHeaderIsRejected, TestReceiptOfEqualRowsNeedsEvidence, TestSubtotalShowsWhetherEqualRowsAreCopies;
  TestSmallOverlapOfATillWithEqualRowsCountsOnce (expected to fail).
- **Second tester.** A subtotal rejected two for the price of one despite other equal rows (`TestTwoForOneBesideOtherEqualRows`). A receipt that had grown in the second export counted its first rows twice; it is now rejected if its row times go back (`TestReceiptThatGrewInAnOverlapIsRejected`).
- **Second attempt, undone.** Only `writes_equal_rows` excused a receipt of equal rows. The marked test's file was then rejected, but so were 344 of 6,000 generated receipts of a till
  with a row for each unit, and each of its 30 days was a gap. With the key set, as that till needs, the overlap counts twice again.
- **Later.** An imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.

## Counts voided copy

- **Found by** an independent tester (a model). An order counted although a later export of the same import had voided
  it in full, in CSV and in POSLog.
- **Cause.** Copies with no item, and skipped transactions, were not compared.
- **Fix.** They are compared. A suspended POSLog transaction is not, since it can be finished under its number.
- **Cost.** None.
- **Test.** `internal/importer`: TestCopyThatIsVoidedInFullIsCompared, TestPOSLogVoidedCopyIsCompared.

## Coupon of other original

**Import: a reversed coupon reduced the refund of another sale.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** On a return of two sales, it was taken from the largest item.
- **Cause.** Only the category was compared.
- **Fix.** The original is compared too.
- **Cost.** None.
- **Test.** `importer.TestReversedCouponReducesTheRefundOfItsOwnOriginal`

## Coupon sign on exchange

**Import: inverts a signed coupon on an exchange.**

- **Found by** an independent tester (a model). Under `discount_sign: positive`, a negative coupon on an exchange moved 10.00 from refunds to sales.
- **Cause.** An earlier fix negated coupons unless a plain sale contradicted it.
- **Fix.** They are negated only if a plain sale has a positive one.
- **Cost.** Without that evidence, an exchange with a positive coupon is rejected. No stored format changed.
- **Test.** `internal/importer`: TestCouponOfAnExchangeIsNegatedOnlyWithEvidence.

## Currency mark with point

- **Found by** an independent tester (a model). `Rs.250` was read as 0.25.
- **Cause.** The digits began at the mark's point.
- **Fix.** `Rs.`, `Rp.` and `kr.` are marks. A separator directly after other letters is rejected.
- **Cost.** None.
- **Test.** `internal/importer`: TestPointOfACurrencyMarkIsNoDecimalPoint.

## Cut at thousands separator

**Import: a last amount that was cut after its thousands looked whole.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** A file that ended in `1.234` for `1.234,50` imported, without its further rows.
- **Cause.** Either separator counted as the start of the decimals.
- **Fix.** Only the file's decimal separator does.
- **Cost.** None.
- **Test.** `importer.TestLastAmountCutAtAThousandsSeparatorIsRefused`

## Discount ignores quantity

- **Found by** an independent tester (a model). Under `unit_price`, a discount row of 3 x -1.00 counted as 1.00.
- **Cause.** A discount's quantity was never read.
- **Fix.** It is read beside a unit price.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestDiscountPriceIsMultipliedByItsQuantity.

## Doubles first live day

**Import: history counted the first live day twice.**

- **Found by** an independent tester (a model).
- **Symptom.** A till had sent the last 95 of 200 receipts under its own ids, and the import added them again.
- **Cause.** Only a match of most of a lane's day refused an import.
- **Fix.** With equal seconds, 3 successive amounts or a tenth of the day do. Without seconds, 10 successive amounts do.
- **Cost.** Lanes that look alike need `--no-id-check` sooner.
- **Test.** `importer.TestHistoryThatOverlapsLiveSalesAddsNoCopy`
- **Second tester.** 24 busy lanes with 6 prices matched a tenth of a day by chance. The matches 17 seconds later now measure that chance (`TestBusyLanesAreNoRepeatsOfEachOther`).

## Drops distinct receipts

- **Found by** an independent tester (a model). 18 of 900 Toast orders with 16-digit numbers, and a Square refund at a
  whole minute, were dropped as duplicates.
- **Cause.** A number that ends in 0 was taken for a rounded one, and a whole minute for lost seconds, whatever the rest
  of the file showed.
- **Fix.** Rounding is assumed only where a file or recorded day has no exact number, and then only rejects. Lost
  seconds are assumed only in an export without seconds, or for several receipts.
- **Cost.** A rounded copy is now a conflict and no duplicate.
- **Test.** `internal/importer`: TestLongReceiptNumbersAreNotTakenForRoundedOnes, TestRefundAtAWholeMinuteIsNoCopy.

## Drops equal reversals

**Import: the second of two equal reversals or coupons was dropped.**

- **Found by** an independent tester (a model).
- **Symptom.** With `columns.line`, two reversals of one unit counted as one, and so did two coupons on line 0.
- **Cause.** A reversal's number, and one that no item has, were taken to identify one row.
- **Fix.** Only an item's number does.
- **Cost.** A partly repeated receipt with such a row is rejected.
- **Test.** `importer.TestEqualReversalsAndCouponsAreNoCopies`

## Drops export with carriage returns

**Import: a joined export with CR line ends was dropped.**

- **Found by** an independent tester (a model).
- **Symptom.** Of two joined exports, the one with bare carriage returns counted nowhere, with exit status 0.
- **Cause.** Line ends are detected in the first line. The second export was one record, which passed for a header.
- **Fix.** A record that is wider than the header and has a carriage return inside refuses the file. Reading each one as a line break would split the rows of a CRLF file to which a program has appended a column.
- **Cost.** Such exports must be given as separate files.
- **Test.** `importer.TestJoinedExportWithCarriageReturnsIsRefused`

## Error value is an id

**`#N/A` was a lane or a receipt number.**

- **Found by** an independent tester (a model). Such a row split its receipt, so footfall was exact and too high.
- **Cause.** Any text was an id.
- **Fix.** A spreadsheet's error value is rejected like an empty field. Translations without `!` or `?`, such as `#NV`, look like ids and still pass.
- **Open.** In the store column, such a row is skipped as another store's. No fix was tried. `importer.TestSpreadsheetErrorIsNoOtherStore`, expected to fail
- **Test.** `importer.TestSpreadsheetErrorIsNoLaneOrNumber`
- **Later.** Such a row is rejected, so the marked test passes, and its gap [ends only on evidence](../decisions/import-gaps-end-on-evidence.md).

## Exchange with subtotal

- **Found by** an independent tester (a model). With `columns.subtotal`, an exchange had half its net sales.
- **Cause.** Sale and return rows were summed with the till's signs, and the difference was prorated over both sides.
- **Fix.** Rows get the signs of their effects first. An exchange must sum to its subtotal.
- **Cost.** An exchange whose discount has no row is rejected.
- **Test.** `internal/importer`: TestSubtotalOfAReceiptWithReturns.

## File of only another store

**Import: another store's file counted if its till value was this store's chain id.**

- **Found by** a model, by reading the code.
- **Symptom.** With `stores: {"7": "12"}`, a file with only the rows of till store 12 was recorded for chain store 12.
- **Cause.** The [earlier fix](#till-value-equals-chain-id) required both values in one import.
- **Fix.** The mapping alone shows that the tills have their own numbering.
- **Cost.** Such a mapping must list the chain id for files that use it.
- **Test.** `importer.TestFileWithOnlyTheChainIDNeedsAMappingIfTillsHaveOtherNumbers`

## Files of one command count twice

**Import: overlapping files of one command counted twice.**

- **Found by** an independent tester (a model).
- **Symptom.** Two exports of one day, one with rounded ids or in another time zone, doubled an exact day. Two commands rejected the copies.
- **Cause.** Receipts were compared by resemblance only with the gateway's, and with each other only by id.
- **Fix.** The same comparison runs between the files, and rejects both copies. Since a command with many files is ordinary, it needs one lane, and a rounded number or 3 distinct amounts.
- **Open.** Exports that are joined in one file are not compared (`importer.TestJoinedExportsOfTwoTimeZonesCountOnce`, expected to fail), nor are different lanes, whose receipts can look alike.
- **Cost.** Dry runs of about 230,000 generated receipts in 20 to 28 files took 11 to 32% longer on a shared machine, and up to 6% more memory. None was rejected.
- **Test.** `importer.TestFilesOfOneImportThatRepeatReceiptsUnderOtherIDsAreRejected`, `importer.TestFilesWithOtherLanesDaysOrFewEqualAmountsAreNoCopies`
- **Later.** An imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.

## Flagged void row dropped

**Import: a void with the void flag was dropped.**

- **Found by** an independent tester (a model).
- **Symptom.** Under `flagged_row`, its original stayed a sale.
- **Cause.** Flagged rows were dropped whatever their type.
- **Fix.** The row is rejected, since it can be a void or a discarded one.
- **Cost.** A till that flags its voids needs the flags cleared.
- **Test.** `importer.TestFlaggedVoidRowIsRejected`

## Gift card in subtotal

- **Found by** an independent tester (a model). Without `columns.total`, a gift card counted as sales if the discount
  was larger.
- **Cause.** A subtotal up to the items' sum was assumed to exclude it.
- **Fix.** The discount rows decide, or the receipt is rejected.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestGiftCardInTheSubtotalIsNoSale.

## Header lines exhaust memory

**Unfinished headers took 17 times their size, with no token.**

- **Found by** an independent tester (a model).
- **Symptom.** 500 connections with 64 KB of short header lines took 523 MiB of a gateway. Now 37.
- **Cause.** net/http bounds the bytes of headers but not their lines, and nothing bounded the connections.
- **Fix.** The listener counts lines until the headers end, and keeps 2,048 connections that await a request. Past that,
  the oldest is closed.
- **Considered.** A lower byte limit breaks long URLs. A limit on accepted connections lets stalled callers lock out the
  tills.
- **Cost.** net/http no longer sees the TLS connection, so the listener reports a failed handshake itself.
- **Test.** `httpapi.TestHeaderLinesAreLimitedInEachRequest`, `httpapi.TestLongestWaitingConnectionGivesWay`

## Ignores corrected original

**Import: a copy with a corrected original was a duplicate.**

- **Found by** an independent reviewer (a model).
- **Symptom.** After `original_receipt` was corrected, the import exited with 0. The refund or void stayed with the wrong sale, and both sales' days were exact.
- **Cause.** Copies were compared by number, time, amount and units. The gateway listed no links.
- **Fix.** The listing has `original_id`. A copy that names an original which the recorded receipt does not is a conflict, and the days of
  both originals are gaps. A copy without a link stays a duplicate, and so does a link under another `receipt_scope`.
- **Cost.** Returns that were recorded without links conflict once a mapping or a release reads their links. A gateway of an earlier release lists none, so there the copy is a duplicate as before.
- **Test.** `importer.TestCopyWithAnotherOriginalIsAConflict`. `TestImportsOfAKnownLedger` had missed it; it now edits and compares links too.

## Included tax not stated

**Import: prices with an unstated tax were recorded gross.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Under `prices_include_tax: true`, a file without taxes gave sales with tax.
- **Cause.** A missing tax was 0.
- **Fix.** A file in which no valid receipt states a tax is refused. Single receipts without one are zero-rated.
- **Cost.** A file of only zero-rated items without tax fields needs `prices_include_tax: false`.
- **Test.** `importer.TestIncludedTaxMustBeStated`

## Joined export with renamed column

**Import: a joined export with a renamed column was misread or dropped.**

- **Found by** a model, by reading the code.
- **Symptom.** With exit status 0, a second export was read under the first one's column order, so 50.00 became 50 units. A first export of under 100 lines was dropped.
- **Cause.** A line was a header only with every mapped column. Otherwise it was another store's row or, above the first whole header, a title like the rows below it.
- **Fix.** A line with most of the mapped names, including the receipt's or the time's, stops the import if a row with a time follows before a whole header. A header in which half of the names differ is still not recognized.
- **Cost.** A file whose renamed column kept its index and meaning is refused too.
- **Test.** `importer.TestJoinedExportWithARenamedColumnIsRefused`, `importer.TestTitleWithColumnNamesIsNoHeader`

## Mapping second document

- **Found by** an independent tester (a model). Keys after `---` in a mapping were ignored.
- **Cause.** One YAML document was decoded.
- **Fix.** A second one is refused.
- **Cost.** None.
- **Test.** `internal/importer`: TestSecondDocumentOfAMappingIsRefused.

## Mistyped date decides order

**Import: one mistyped date decided the date order.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** One `21/04/2026` moved the sales of `01/04/2026` from January to April.
- **Cause.** Any date that only one order allows was proof.
- **Fix.** The order must not depend on one date that has one field, or under a twentieth of them.
- **Cost.** Such a file needs `date_order`, as its till does on 12 days of each month anyway.
- **Test.** `importer.TestOneMistypedDateDoesNotDecideTheDateOrder`

## Name of retired category

**Import: a retired category hid the name of its successor.**

- **Found by** an independent tester (a model).
- **Symptom.** After an id was changed, its name counted under `unknown`.
- **Cause.** The name matched two categories.
- **Fix.** A current category comes first.
- **Cost.** None.
- **Test.** `importer.TestNameOfARetiredCategoryMatchesItsSuccessor`

## Negated discount on exchange

**Import: a discount's negative quantity moves it to the refund.**

- **Found by** an independent tester (a model). An exchange's totals changed between releases, with exit status 0.
- **Cause.** An earlier fix multiplied the price by the quantity, whose sign has two readings there.
- **Fix.** The exchange is rejected unless the file's plain sales confirm `discount_sign`.
- **Cost.** That rejection. No stored format changed.
- **Test.** `internal/importer`: TestNegativeDiscountQuantityOfAnExchangeNeedsEvidence.

## No id check ignores voided copy

**Import: `--no-id-check` ignored a copy that was voided in full.**

- **Found by** an independent tester (a model).
- **Symptom.** The recorded sale stayed, and its day was exact.
- **Cause.** Nothing is sent for a receipt without items, and the flag skipped the listing.
- **Fix.** Such receipts are listed and compared under the flag too.
- **Open.** A gateway lists nothing to a remote caller, for privacy, so that import only warns (`importer.TestRemoteImportOfAVoidedCopyMakesAGap`, expected to fail). A gap for each such receipt would make a gap of most days, since cancellations are ordinary. A void as a probe would wait at the gateway and cancel a later sale with that id.
- **Attempt, reverted.** A remote import sent a probe under each such receipt's id: a void of an id that no transaction has. A gateway that had the receipt answered `conflict`,
  which made the gap, and the importer resolved every other rejection of a probe. An independent tester (a model) found two regressions, both in a repeat of a file with a cancelled
  transaction whose number a sale in another file reuses. If that sale was rejected, resolving the probe by id also removed the sale's rejection, and so a true gap. If it was recorded,
  the exact repeat conflicted and made a false gap, since a probe cannot compare the two times. Reused numbers are ordinary, so the fix was riskier than the bug.
- **Considered.** A report that applies only to a recorded id would be a new way for a remote caller to [confirm ids](access.md#remote-caller-confirms-a-receipt-id), and earlier gateways would refuse it.
- **Cost.** One listing.
- **Test.** `importer.TestVoidedCopyIsComparedWithoutTheIDCheck`. `importer.TestRemoteRepeatOfACancellationLeavesTheSaleWithItsNumberUnchanged` shows both regressions on the reverted code.
- **Later.** The marked test passes with totals, since an imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md).

## Original time after midnight

- **Found by** an independent tester (a model). Beside `business_date`, a void of a sale at 00:30 cancelled the next
  day's receipt.
- **Cause.** The calendar date of `original_date` was taken as its business date.
- **Fix.** A time is converted to its business day. Midnight is a plain date only if the column has no other time.
- **Cost.** One more pass over a file whose originals are at midnight.
- **Test.** `internal/importer`: TestOriginalTimeAfterMidnightNamesItsBusinessDay.

## Other stores short row rejects receipts

**Another store's short row rejected this store's receipts.**

- **Found by** an independent tester (a model).
- **Symptom.** In a file without trailing empty fields, an unmapped store's row with an unknown type rejected its neighbors.
- **Cause.** Every invalid short row was taken to have a shifted store column. This was a fault of the fix for lost fields.
- **Fix.** The row is skipped if an intact row of the file has the same store value.
- **Cost.** A store that has only invalid short rows must still be listed in `stores`.
- **Failed attempt.** A value inherited under `first_row_columns` first counted too, which hid a shifted row. The ledger test showed it.
- **Test.** `importer.TestInvalidShortRowOfAnotherStoreIsSkipped`

## Outdated calendar

- **Found by** an independent tester (a model). After a chain revision changed a store's zone or currency, imports used
  the old one.
- **Cause.** The importer read the bundle's catalog, which no revision updates.
- **Fix.** It reads the gateway's catalog if that is newer. A refusal would have needed a new bundle at every store
  after each revision.
- **Cost.** One route, `GET /v1/catalog`. An older gateway with a newer revision is refused.
- **Test.** `internal/importer`: TestImportUsesTheGatewaysNewerCatalog.

## Overlap doubles unnumbered row

**Import: an overlap doubles rows without a line number.**

- **Found by** an independent tester (a model). A basket discount was subtracted twice.
- **Cause.** Only numbered rows were compared.
- **Fix.** Such a row is in as many copies as its receipt's items. If its count does not fit, the receipt is rejected.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestRowsWithLineNumbers.

## Overlap inside receipt doubles discount

**An overlap that started inside a receipt doubled its discount.**

- **Found by** an independent tester (a model).
- **Symptom.** With `columns.line`, a headerless overlap that began between an item and its discount counted the discount twice.
  A second tester showed the converse: a repeated item before two equal discounts dropped one.
- **Cause.** A discount row was taken to have as many copies as its item. This was a fault of the fix for equal coupons.
- **Failed attempt.** Counting the repeated items between equal rows fixed both, but not an overlap of only discount rows, and was hard to verify.
- **Fix.** A row without a number of its own is a copy only if its whole receipt repeats. In any other overlap it rejects the receipt.
  Equal ones with no item between them do too, unless the file or `writes_equal_rows` shows that the till writes them; for such a
  till see [import-counts-receipts-twice](#counts-receipts-twice).
- **Cost.** Such a receipt needs separate files, and a file with only one or two pairs of equal coupons needs the key.
- **Test.** `internal/importer`: TestOverlapInsideAReceiptDoesNotDoubleItsDiscount, TestOverlapOfOnlyADiscountRowIsRejected,
  TestNumberedOverlapCountsOnceOrIsRejected.

## Overlap with interleaved lanes

- **Found by** an independent tester (a model). A headerless overlap of 20 receipts counted twice if two lanes' rows
  interleaved.
- **Cause.** Only two successive runs of adjacent rows were compared.
- **Fix.** Each wholly repeated receipt gives the lines between which a join can lie. Where two agree, every receipt
  across those lines is rejected.
- **Cost.** 8 bytes for each row.
- **Test.** `internal/importer`: TestOverlapWithInterleavedLanesIsRejected.

## Overlap with source column

**Import: a source column hid an overlap.**

- **Found by** an independent tester (a model).
- **Symptom.** Exports that a spreadsheet had combined, with the file name in a new column, counted their 30 common receipts twice.
- **Cause.** Rows were compared by all of their fields.
- **Fix.** Successive receipts, and one with scan times, are also compared by their mapped fields. Any two would be too few in a report that is sorted by item.
- **Cost.** 8 bytes for each row. An overlap of one receipt stays hidden by such a column, unless its type is one of `first_row_columns`.
- **Test.** `importer.TestOverlapWithASourceColumnIsRejected`
- **Second tester.** A report that was sorted by item had 223 of 400 receipts rejected. Three quarters of the receipts between the copies must now repeat (`TestExportThatIsSortedByItemIsNoOverlap`).
- **A reviewer (a model).** One repeated Shopify order had twice its units, since the subtotal made the copy a discount. An order whose type only its first row fills is now compared by its mapped fields (`TestOrderThatIsRepeatedWithASourceColumnIsRejected`).

## Page header in receipt

**Import: a page header inside a receipt loses a row or rejects it.**

- **Found by** an independent tester (a model). Equal rows around a header and another lane's row counted once. A header before an unnumbered tender rejected the receipt.
- **Cause.** Equal parts around a header were copies unless the receipt was the only repeated one and had one kind of row.
- **Fix.** Parts are copies only with evidence: one item number on both sides, or 3 successive equal receipts that cannot all
  have been open at the end of a page. They are pages only if their line numbers continue. Anything else is rejected.
- **Options.** The first fix covered one receipt and called the rest undecidable, but a rejection needs no decision. Rejecting
  every receipt across a header is simpler, and would reject every `cat` of overlapping exports.
- **Wrong guess.** Rejecting each differing part by itself left gaps that the clean export did not end, in 5 of 600 ledger runs:
  a receipt with a reset clock is found again by its amount. The parts are now one rejection.
- **Cost.** Joined exports that overlap by one or two receipts must be given as separate files. No stored format changed.
- **Test.** `internal/importer`: TestPageHeaderBetweenEqualHalvesOfTwoReceiptsIsNoticed, TestPartsAroundAHeaderAreCopiesOnlyWithEvidence,
  TestRowsWithLineNumbers, TestPageHeaderBeforeEachRow.

## Partial void of return

**Import: the void of part of a return became a negative sale.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Under `returns: negative_quantity` with unsigned amounts, it lowered net sales instead of raising them.
- **Cause.** Only a whole reversal was matched with its return.
- **Fix.** Beside a return, a flagged sale line needs a sold item of its category.
- **Cost.** That rejection.
- **Test.** `importer.TestVoidOfPartOfAReturnIsNoSale`

## Positive discount subtracted

**Import: a surcharge was subtracted.**

- **Found by** an independent tester (a model).
- **Symptom.** Under `discount_sign: negative`, a discount row of +1.00 lowered the sale.
- **Cause.** Only the sum's magnitude was used.
- **Fix.** A plain sale with the other sign is rejected; without the key, all discounts are if the file has both signs.
- **Cost.** That rejection.
- **Test.** `importer.TestDiscountWithTheOtherSignIsRejected`

## Prorates tax of several rates

**Import: a tax of several rates was prorated over categories.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** A receipt's total was right, but part of one category's tax was taken from another.
- **Cause.** A tax without item detail was always prorated.
- **Fix.** If the file's prorated receipts have no common rate, those with several categories are rejected.
- **Cost.** Such a till needs item taxes, or `prorates_tax: true`.
- **Second fix.** If all those receipts have one mix of categories, as a single one does, their rate must also be a multiple of 0.5%, within rounding.
  A shop with one other rate, such as 8.1%, needs `prorates_tax` for such a file.
  At first a file without any prorated tax failed that check too, and an import without a mapping then crashed (`importer.TestJSONLinesNeedNoMapping`).
- **Open.** A mix that gives such a rate, or several mixes that give one share, equal a file with one rate
  (`importer.TestTaxOfAFileWithOneMixOfRatesIsDividedExactly`, expected to fail).
- **Test.** `importer.TestTaxOfSeveralRatesIsNotProrated`, `importer.TestTaxOfOneMixOfCategoriesNeedsAUsualRate`

### Rules tried

A separate model of each rule read 1,000 generated files for each of 1, 2, 3 and 10 orders, with 1 to 4 items from 30 categories.

| Rule | Rejected, with one rate of 20% | Wrong without a rejection, with rates of 0, 5 and 20% |
|---|---|---|
| A common share | 0, 0, 0, 0 | 584, 167, 54, 0 |
| The receipts' equations determine each category's rate | 745, 873, 942, 964 | 0, 0, 0, 0 |
| A common share for two mixes | 745, 0, 0, 0 | 0, 12, 6, 0 |
| That, or a multiple of 0.5% (chosen) | 0, 0, 0, 0 | 177, 58, 14, 0 |

Only the second is never wrong, and it rejects most small exports of an ordinary shop.

- **Later.** The marked test passes: such a receipt is rejected unless the [mapping](../../docs/reference/import-mapping.md) sets `tax_rate` or `prorates_tax`.

## Quantity decides separator

**Import: a quantity decided the decimal separator of the amounts.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Beside the quantity `1.0`, `12.000` was 12. One mistyped `3.49` did the same in a file of decimal commas.
- **Cause.** The first value that showed a separator decided every other.
- **Fix.** A number with two readings needs evidence other than `1.0`, and no contradiction in the file.
- **Cost.** One more pass over a file that has such a number.
- **Test.** `importer.TestAmbiguousNumberNeedsConsistentEvidence`
- **Second tester.** Yen amounts such as `1,250` beside `1.0` were rejected. That quantity now suffices for a thousands separator (`TestDecimalQuantityShowsAThousandsComma`).

## Receipt number with slash

- **Found by** an independent tester (a model). The void of receipt 105 also cancelled receipt 105/2.
- **Cause.** That number is the id of an exchange's second part.
- **Fix.** On a collision it gets a trailing `~`. If it is already recorded, the void is rejected. Escaping every slash
  was dropped, since it changes the ids of ordinary invoice numbers.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestNumberWithASlashIsNoPartOfAnotherReceipt.

## Receipt total row counts

**Import: a receipt's total row counted as an item.**

- **Found by** an independent tester (a model).
- **Symptom.** Sales doubled.
- **Cause.** A row with a number and time was never a total row.
- **Fix.** A row with a total label, and no category or that label as its category, is rejected.
- **Cost.** Such a file needs a rule.
- **Test.** `importer.TestTotalRowWithAReceiptNumberIsRejected`

## Records part of receipt

- **Found by** an independent tester (a model). With interleaved lanes, a receipt was recorded without its row that
  lacked a number.
- **Cause.** Only the adjacent receipts were rejected with the row.
- **Fix.** In a file with scan times, every receipt near the row's time is. The ledger test showed that a row without a
  time needs its neighbors' times for this.
- **Also.** In 3 of 15,000 ledger runs the day was rightly a gap, but the corrected file then conflicted: pages of one row hid the scan
  times, or both neighbors had a reset clock (TestDamagedRowRejectsItsReceiptAcrossPagesAndWrongClocks).
- **Cost.** No format change.
- **Test.** `internal/importer`: TestRowWithoutANumberRejectsItsInterleavedReceipt, TestImportsOfAKnownLedger.

## Refund after category edit

- **Found by** an independent tester (a model). A refunded order left a lasting gap if its SKU had been mapped
  meanwhile.
- **Cause.** Its recorded sale was sent again, with the new category.
- **Fix.** Only the parts that are not recorded are sent.
- **Cost.** None.
- **Test.** `internal/importer`: TestRefundAfterACategoryEditIsAdded.

## Refunded sale keeps coupon

**Import: a refunded sale refunded more than was paid.**

- **Found by** an independent tester (a model).
- **Symptom.** A `sale_and_return` of 5.00 with a coupon of 1.00 refunded 5.00.
- **Cause.** Only `columns.cancelled` put coupons into the refund.
- **Fix.** Any refunded sale does. A coupon beside both refunded and other items rejects the receipt.
- **Cost.** That rejection.
- **Test.** `importer.TestRefundedSaleReturnsItsCoupon`

## Renumbered whole minutes

**A renumbered export counted its receipts at whole minutes twice.**

- **Found by** two independent testers (models). The other copies were rejected, and the advised import of one export then made the day exact.
- **Cause.** A whole minute can be a time without seconds, so it was never evidence of a copy.
- **Fix.** It is evidence in a lane's day that has another renumbered receipt.
- **Open.** Without lanes in the ids, or without seconds, renumbered files of one command count twice. Two commands refuse them, by a count of coincidences that the files of one command do not get. No fix was tried. `importer.TestRenumberedFilesWithoutLanesCountOnce`, expected to fail
- **Test.** `importer.TestRenumberedReceiptAtAWholeMinuteCountsOnce`
- **Later.** An imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.

## Repeated row as discount

**An import took a repeated row for a discount.**

**Problem.** Under `columns.subtotal`, the items' excess over the subtotal is prorated as a basket discount. A row that
overlapping exports repeated inside a receipt therefore left every amount right and added its units. Daily totals have
no units, so the day was exact. `TestTrueTotalsGiveNoExactAndWrongDay` found it, and had to ignore Shopify's units.
`rejectEqualRows` doubted only receipts that repeat whole, and took a partial repeat as proof that the till writes
equal rows.

**Rule.** A receipt is rejected if its excess is at least the amount of a repeated item row, unless its distinct discount
rows sum to the excess. A receipt that needs its repeats to reach its subtotal proves that the till writes equal rows.
If over a tenth of a file's receipts do, or the mapping has `writes_equal_rows`, every row counts.

With units compared, the property test failed for 31 of 500 Shopify seeds before the rule, and for none after it.
The first version counted rows that `void_style: flagged_row` drops, and the unsigned returns of an exchange, as excess.
It so rejected valid receipts (`TestVoidedAndReturnedRowsAreNoExcessOverTheSubtotal`).

**Options that were not built.**
- Reject without the file's proof. That rejects each two-for-one offer of a till with a row for each scan
  (`TestTwoForOneBesideOtherEqualRows`).
- Take one receipt as proof, as `rejectEqualRows` does. One order with two equal lines would disable the rule for a
  whole export.
- Drop the repeat. That guesses, and loses the free unit of a real offer.

**What remains.** For a till that routinely writes equal rows, an overlap and a two-for-one offer give the same bytes and
the same totals (`TestOverlapOfATillWithEqualRowsAndSubtotalsKeepsItsUnits`). So does a repeated row with an amount of 0.
Only a unit count in the totals file could tell them apart.

**Later: the first option after all.** The file's proof was a heuristic that removed a doubt, and it left a wrong unit
count on an exact day. It is deleted. Such a till now needs `writes_equal_rows`, which the rejection names. No other test
or sample file changed. A repeated row of amount 0 still counts: rejecting it would refuse every receipt with two free bags.
A [second reading](../decisions/inherent-limits.md) put it under the same rule.

## Reports shopper id

- **Found by** an independent tester (a model). A row that had lost a field put its loyalty number in the id of its
  rejection.
- **Cause.** The id was built from shifted fields.
- **Fix.** An invalid row of the wrong width is reported without any field but its time.
- **Cost.** Such a row also rejects its neighbors within two minutes.
- **Test.** `internal/importer`: TestShiftedRowIsReportedWithoutItsShopper.

## Reset till clock

- **Found by** an independent tester (a model). Receipts dated 1970 stopped the import; those dated 2000 or 2072 left
  their true day complete.
- **Cause.** Any date after `opened` was taken as true.
- **Fix.** Future dates, and periods over a year before the import's latest, are rejected, and make their neighbors'
  days gaps.
- **Cost.** History with a pause of over a year needs two commands.
- **Test.** `internal/importer`: TestReceiptsOfAResetClockMakeTheirNeighborsDayAGap.

## Return without original lane

**Import: a return without its original's lane lost its link.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** The refund counted on its own day.
- **Cause.** Only a void required the lane.
- **Fix.** Each row that names an original does.
- **Cost.** That rejection.
- **Test.** `importer.TestReturnWithoutItsOriginalsLaneIsRejected`

## Return without quantity

**Import: a returned item without a quantity had 0 units.**

- **Found by** an independent reviewer (a model).
- **Symptom.** A return row with a negative amount and an empty quantity was recorded with 0 `refund_units`, and no message.
- **Cause.** An empty quantity was rejected only beside a positive amount, since a negative one was taken for a coupon.
- **Fix.** A returned item needs a quantity, whichever sign the till gives it. The check follows the rules that mark returns.
- **Cost.** A refund of money alone needs the quantity 0.
- **Test.** `importer.TestReturnedItemWithoutAQuantityIsRejected`

## Reversed coupon keeps sign

- **Found by** an independent tester (a model). A coupon that was reversed as -1 x -2.00 counted twice.
- **Cause.** Two negative factors always gave a negative amount, for tills that negate both on a return.
- **Fix.** The amount is positive if the row's type or the receipt's other rows show a reversal. A rule for the whole
  file was dropped: a till can write its voids and its returns differently.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestNegatedQuantityReversesACoupon.

## Reversed coupon on exchange

**The rest of the file decided how a negative coupon on an exchange was read.**

- **Found by** an independent tester (a model).
- **Symptom.** Under `discount_sign: positive`, the reversal of an unsigned coupon reduced the sale unless a plain sale had a coupon.
- **Cause.** Without evidence of the sign, only a positive coupon was rejected, although a negative one has two readings too.
- **Fix.** Both are rejected.
- **Cost.** Such an exchange needs a file that has a plain sale with a coupon.
- **Test.** `importer.TestCouponOfAnExchangeIsNegatedOnlyWithEvidence`

## Rule overrides void

**Import: the coupon row of a void became a sale.**

- **Found by** an independent tester (a model).
- **Symptom.** Each void with a coupon row also recorded a basket of -1.00.
- **Cause.** A rule replaced the type `void`.
- **Fix.** A rule can only leave out such a row. A void with only coupons beside it is rejected.
- **Cost.** None.
- **Test.** `importer.TestCouponRowOfAVoidIsNoSale`

## Sends void of rejected receipt

- **Found by** an independent tester (a model). The void of a rejected receipt waited at the gateway, and cancelled
  another sale after the mapping was corrected.
- **Cause.** The importer sent it.
- **Fix.** A void or return of a rejected receipt is rejected too.
- **Cost.** Its day is a gap until the original is corrected.
- **Test.** `internal/importer`: TestVoidOfARejectedReceiptIsWithheld.

## Several cut rows

**Import: two cut rows hid each other.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Two rows that were cut inside their amounts counted with those amounts.
- **Cause.** A second short row was taken to show a program that omits empty fields.
- **Fix.** Short rows are rejected if they are at most a tenth of the file, and are at most 3 or most empty last fields are written.
- **Cost.** A program that omits empty fields can meet this in a file with few of them; the rows then need their delimiters.
- **Test.** `importer.TestSeveralCutRowsAreRejected`

## Shifted time is a stray row

**A shorter export ends the gap of a last row whose time has shifted (fixed later).**

- **Found by** an independent tester (a model), with an unquoted comma before the time column.
- **Cause.** The row has no readable time, and deleting such a stray row is a documented remedy. No fix was tried.
- **Test.** `importer.TestExportWithoutARowWithAShiftedTimeDoesNotEndItsGap`, expected to fail
- **Later.** The marked test passes: an import's gap [ends only on evidence](../decisions/import-gaps-end-on-evidence.md).

## Shopify refunded amount

- **Found by** an independent tester (a model). A `paid` order with a refund counted in full, and a `refunded` one with
  a partial refund as refunded in full.
- **Cause.** No key read `Refunded Amount`.
- **Fix.** `columns.refunded` must agree with the type. It has a default, so that copies of the earlier mapping are
  right too.
- **Cost.** Such orders are rejected.
- **Test.** `internal/importer`: TestShopifyRefundedAmountMustAgreeWithTheStatus.

## Short row as other store

**Import: skips a row that lost a field as another store's.**

- **Found by** TestImportsOfAKnownLedger, once it had the Shopify mapping. An order without its `Email` field was left out, and its day was complete.
- **Cause.** Its time had shifted into the store column, and the store was compared before the row's width.
- **Fix.** A short, invalid row is rejected first, unless `stores` maps its value to another store.
- **Cost.** Such a row of an unmapped store is rejected too. No stored format changed.
- **Test.** `internal/importer`: TestRowThatLostAFieldIsNoOtherStoresRow.

## Short totals

- **Found by** an independent tester (a model). A damaged store name, and a file cut between rows, gave short exact
  totals.
- **Cause.** The row counted as another store's, and the cut is invisible.
- **Fix.** A rare store value that resembles this store's, or shares its receipts, is rejected. **Open:** the cut file
  equals a whole shorter export. `columns.subtotal` or control totals show it.
- **Why no fix is possible.** Every prefix of whole rows of a valid export is the valid export of a till that sold less, byte for byte,
  so a rule that rejects the one rejects the other. Withholding each file's last receipt would make every import a gap, and would still miss a cut
  between receipts. A last receipt with fewer rows than the others is ordinary. Only a total from outside the rows can show the cut.
- **Also.** A last line without a line break is refused if its last field only begins other rows' values, as `bre` does `bread`
  (`TestLastTextFieldThatIsCutIsRefused`).
- **Cost.** A whole file that ends so needs a line break.
- **Test.** `internal/importer`: TestDamagedStoreNameIsRejected; TestFileCutBetweenRowsIsNoticed (expected to fail).
- **Later.** An imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.

## Skips category sum

**An item of the category `SUM` was skipped as a total.**

- **Found by** an independent tester (a model) of the fix for translated total rows.
- **Cause.** A label in the category column was enough to skip a row.
- **Fix.** Such a row is rejected, since it can be either.
- **Test.** `importer.TestTotalRowInAnotherLanguageIsNoItem`

## Skips rows as notes

**Import: rows with the delimiter "; " were skipped as notes.**

- **Found by** an independent tester (a model).
- **Symptom.** In a joined file, a whole export was missing, with exit status 0.
- **Cause.** A delimiter before a space was always taken for a note's punctuation.
- **Fix.** It counts on a line that has a time and the header's number of fields, so the file is refused.
- **Cost.** None.
- **Test.** `importer.TestJoinedExportWithSpacesAfterAnotherDelimiterIsRefused`

## Split number counts twice

**Import: a receipt 150/2 counts twice under --no-id-check.**

- **Found by** an independent tester (a model). The previous release had recorded it without the trailing `~`.
- **Cause.** The id depends on what the gateway has, which such an import cannot list.
- **Fix.** It is rejected under that flag. Dropping the mark was considered, but a void of 150 would then have to be rejected.
- **Cost.** Such a receipt needs an import on the gateway's machine. No stored format changed.
- **Test.** `internal/importer`: TestSplitNumberIsNotSentWithoutTheIDCheck.

## Subtracts void twice

**Import: a void with negative item rows subtracted its sale twice.**

- **Found by** an independent tester (a model).
- **Symptom.** The day was exact, with too low net sales.
- **Cause.** The void and the rows were sent as two transactions.
- **Fix.** A void beside unlinked returns or a negative sale is rejected. Positive rows beside a void stay a new sale.
- **Cost.** Such rows need the type `void`.
- **Test.** `importer.TestVoidThatAlsoListsNegativeItemsIsRejected`

## Sums copy with new line ids

**Import: a copy with new line ids was summed as a second page.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Across a header, two copies of a receipt with distinct line ids counted twice.
- **Cause.** Distinct ids were taken as proof of distinct items.
- **Fix.** Pages are joined only if their numbers are consecutive, or one has no item.
- **Cost.** A paginated file with other line ids needs its page headers removed.
- **Test.** `importer.TestCopyWithNewLineIDsIsNoSecondPage`

## Sums differing copies

- **Found by** an independent tester (a model). Two differing copies of a receipt in one joined file were added up.
- **Cause.** Parts with no common line were merged as pages, and one line number could have two amounts.
- **Fix.** Only distinct line numbers join parts across a header. One line number with two contents, or two statuses
  under `first_row_columns`, rejects. Merging parts with no common category was considered; it still adds up an order
  whose item was exchanged.
- **Cost.** A paginated report without line numbers has a rejection at each page break inside a receipt.
- **Test.** `internal/importer`: TestDifferingCopiesInOneFileAreRejected.

## Taxes waived shipping

**Import: part of an included tax went to waived shipping.**

- **Found by** an independent tester (a model).
- **Symptom.** Under `shipping_is_taxed: true`, an order of 10.00 counted as 10.67, and its apparent rate rejected other orders.
- **Cause.** The reading of the total did not keep that the shipping was waived.
- **Fix.** It does, and the tax is divided by it.
- **Cost.** None.
- **Test.** `importer.TestWaivedShippingHasNoTax`

## Till value equals chain id

**Import: another store's rows counted if its till value was this store's chain id.**

- **Found by** an independent tester (a model).
- **Symptom.** With `stores: {"7": "12"}`, the rows of till store 12 counted for chain store 12 too.
- **Cause.** The chain id always named the store, although the mapping showed that the tills have their own numbering.
- **Fix.** An import that has both values is refused until the mapping lists both, if they differ only in their digits. Dropping the implicit name would have skipped the rows of a till that writes both spellings.
- **Cost.** One more entry in such a mapping.
- **Test.** `importer.TestTillValueThatEqualsTheChainIDNeedsAMapping`

## Total with two readings

**Import: a tip that equalled waived shipping became a discount.**

- **Found by** an independent tester (a model).
- **Symptom.** An order of 50.00 counted as 45.00.
- **Cause.** The first reading of the total was taken.
- **Fix.** Readings that the mapping and the items do not rule out must agree.
- **Cost.** A rejection when two such amounts are equal.
- **Test.** `importer.TestTotalWithTwoReadingsIsRejected`

## Translated total row

**Import: a total row in another language counted as an item.**

- **Found by** a model, by reading the code.
- **Symptom.** Under `first_row_columns`, a last row `Summe` doubled the file's sales, with exit status 0.
- **Cause.** Only the word "total", or no text at all, marked a total. Any other row without a number continued the last receipt.
- **Fix.** Common translations mark a total on a row without a listed category. Whatever its label, such a row rejects its receipt if its amount is the sum of 5 or more rows: all since the file's start, a header or the last such row.
- **Open.** A single receipt's total under an unknown label still counts (`importer.TestReceiptTotalWithAnUnknownLabelIsNoItem`, expected to fail). An item often costs the sum of the few before it, so comparing within a receipt would reject ordinary files.
- **Cost.** Amounts are parsed twice if the receipt and time are in `first_row_columns`.
- **Test.** `importer.TestTotalRowInAnotherLanguageIsNoItem`, `importer.TestRowWithTheSumOfThePreviousRowsIsRejected`
- **Later.** An imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.

## Twice after mapping correction

- **Found by** an independent tester (a model). After a correction of `time_zone` or `date_order`, a file counted twice.
- **Cause.** Only the current time and the time without any zone were searched.
- **Fix.** `similar.go` searches each shift of a multiple of 15 minutes up to 19 hours, under each date order, and
  rejects the receipts if one shift fits most of a lane's day or three successive distinct amounts. I did not build
  rejection on one receipt: by estimate, a cafe with daily numbers and five prices would get several false conflicts a
  day.
- **Cost.** The importer lists two more days from the gateway. An overlap of one or two receipts under a changed zone is
  still missed.
- **Test.** `internal/importer`: TestCorrectedTimeZoneGivesConflicts,
  TestCorrectedDateOrderUnderATimeZoneGivesConflicts.

## Two tax rows

**Import: two tax rows of an item reject its receipt.**

- **Found by** an independent tester (a model). So did two discounts or tenders with one line number.
- **Cause.** A number allowed one row of each type.
- **Fix.** Rows under an item's number are in as many copies as the item.
- **Cost.** Two equal coupons of an item that is not repeated now both count. No stored format changed.
- **Test.** `internal/importer`: TestRowsWithLineNumbers.

## Types ignore minus sign

- **Found by** an independent tester (a model). `types: {"1": sale, "-1": return}` gave random totals.
- **Cause.** Both keys had one normal form, and map order chose.
- **Fix.** A type keeps its minus sign, and colliding keys of `types` and `stores` are refused.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestTypesKeepTheirMinusSign.

## Types turn return into void

**An entry of `types` turned a POSLog return into a void.**

- **Found by** an independent tester (a model) of the fix for unknown link reasons.
- **Cause.** A code that means a void as a transaction's type also translated a return link's reason.
- **Fix.** In a transaction of only refunds, `types` makes a void only of a link that would otherwise be rejected as a possible one.
- **Failed attempt.** Applying that beside any items, or beside a returned deposit, counted a void that repeats its items as a second sale, as another independent tester (a model) found. `importer.TestPOSLogVoidWithAMappedReasonAndItemsIsNoSale`
- **Test.** `importer.TestPOSLogTypeOfVoidsDoesNotTurnAReturnIntoAVoid`

## Unknown flag cancels receipt

- **Found by** an independent tester (a model). `Nein` in `columns.cancelled` refunded the receipt.
- **Cause.** Any text that was no flag was taken for a time.
- **Fix.** It must be a date or time.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestUnknownTextDoesNotCancelAReceipt.

## Unlabelled total row

**Import: a row of column sums counted as an item.**

- **Found by** an independent tester (a model).
- **Symptom.** Under `first_row_columns`, a spreadsheet's last row of sums doubled the file's sales, and the day was exact.
- **Cause.** Only the word "total" marked a total, and any row without a number continued the last receipt.
- **Fix.** A row of only numbers, without a receipt number, a time or a category, rejects that receipt.
- **Cost.** An item that has neither a category nor any text is rejected too.
- **Test.** `importer.TestUnlabelledTotalRowIsNoItem`

## Unsigned coupon

- **Found by** an independent tester (a model). A `coupon` row without a sign raised sales.
- **Cause.** It was read as a sale line.
- **Fix.** It is rejected, or negated under `discount_sign: positive`.
- **Cost.** None.
- **Test.** `internal/importer`: TestUnsignedCouponDoesNotRaiseSales.

## Void beside split number

**Import: a void is rejected beside an unrelated receipt 150/2.**

- **Found by** an independent tester (a model). The void of 150 was said to cancel it too.
- **Cause.** The times were not compared.
- **Fix.** They are, as at the gateway.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestVoidSparesASplitNumberOfAnotherTime.

## Void of gift card sale

**Import: the void of a gift card's sale made a lasting gap.**

- **Found by** an independent tester (a model).
- **Symptom.** Each import of a valid export exited with 1, and its day stayed `partial`.
- **Cause.** Nothing is sent for a receipt without an item, but its void was sent, and waited for it.
- **Fix.** That void is skipped if the import has its original. The void of a receipt whose items were voided is still sent, since an earlier export can have them as a sale.
- **Cost.** If the original is not in the import, or an earlier release has sent the void, the rejection needs `POST /v1/rejected/resolve`.
- **Test.** `importer.TestVoidOfAGiftCardSaleMakesNoGap`

## Void of midnight receipt

**Import: a void cancelled half of a receipt.**

- **Found by** an independent tester (a model).
- **Symptom.** Rows on both sides of midnight have two ids, and the void named one.
- **Cause.** The calendar date is part of the id. Joining the halves would change the ids of recorded receipts.
- **Fix.** The void is rejected until the import voids both halves.
- **Cost.** Such a void needs a second row.
- **Test.** `importer.TestVoidOfHalfAReceiptIsRejected`
- **Second tester.** A void of three days later missed the second half, whose day was not listed (`TestLateVoidOfHalfAReceiptIsRejected`).

## Voided row decides return

- **Found by** an independent tester (a model). A voided row made its sale a refund.
- **Cause.** Returns were marked before flagged rows were dropped.
- **Fix.** They are dropped first.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestVoidedRowDoesNotMakeAReturn.

## Zero rated file is refused

**One POSLog file of zero-rated items stopped a whole import.**

- **Found by** an independent tester (a model) of the check of tax flags.
- **Cause.** Each file with such a flag had to state a tax, and a file can be one transaction.
- **Fix.** The files of an import are judged together.
- **Open.** A file that omits its taxes looks zero-rated, so beside a taxed one it imports gross. `importer.TestPOSLogFileThatOmitsItsTaxesIsNoticedBesideATaxedOne`, expected to fail
- **Test.** `importer.TestPOSLogFileOfZeroRatedItemsImportsBesideATaxedOne`
- **Later.** An imported day is [exact only on evidence](../decisions/import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
