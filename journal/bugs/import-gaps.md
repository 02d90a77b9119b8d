# Bugs: Import: gaps and coverage

## Clears uncorrected gap

- **Found by** an independent tester (a model). The next export cleared the gap of a receipt that it lacked.
- **Cause.** The same path, the same minute or the same number counted as a correction.
- **Fix.** A report's id names its evidence: the receipt by lane, number and time; or its neighbors and the day's
  receipt count; or a hash of the file's rows. The receipt's own id is not reported, since the gateway would resolve it
  for any namesake.
- **Cost.** Reported ids have a new format; the earlier ones are read. Some rejections need `POST /v1/rejected/resolve`.
- **Test.** `internal/importer`: TestOtherReceiptsDoNotResolveARejection, TestRefundDoesNotResolveItsRejectedPayment,
  TestOneReceiptDoesNotResolveThousandsOfRejections.

## Close receipt ends gap

**Import: a nearby receipt ended the gap of a missing one.**

- **Found by** the ledger test, in 7 of 27,000 runs.
- **Symptom.** A day became exact without a rejected receipt: after a refund with its number within a minute, or, for a first or last row
  without a number, after an export with more receipts on that day.
- **Cause.** A minute was allowed for lost seconds even if both times had them, and a row without a number was known only by its neighbors.
- **Fix.** The minute applies only beside a whole-minute time. A row with a time needs a receipt at that time.
- **Failed attempt.** A hash of the row's minute still matched its neighbor in 2 of those runs.
- **Cost.** A deleted row that had its own time needs a resolution.
- **Test.** `internal/importer`: TestRefundWithinAMinuteDoesNotEndItsPaymentsGap, TestRowWithoutANumberNeedsAReceiptAtItsTime.

## Conflict remedy leaves gap

**Import: the remedy of a time conflict leaves its gap.**

- **Found by** an independent tester (a model). Importing the earlier export again did not end it.
- **Cause.** The report named only the rejected copy's time.
- **Fix.** It also names the recorded receipt, if the copy has its totals under another lane, zone or date. Any other copy can be a further sale, so it must not end that way.
- **Cost.** Those, and over 2,000 conflicts, need `POST /v1/rejected/resolve`; the import now warns of a remaining gap. No stored format changed.
- **Test.** `internal/importer`: TestEarlierExportEndsOnlyTheConflictsOfItsOwnReceipts.

## Corrected file leaves gap

**Import: a corrected file leaves its gap.**

- **Found by** an independent tester (a model). It did after a file of shifted rows, a reused number, and over 2,000 rejections with a linked return.
- **Cause.** The reports asked for evidence that no correction has.
- **Fix.** Shifted rows are matched by their times, and reused numbers by the rows without numbers. An original's day shares the daily report of its return.
- **Cost.** A file whose times have all shifted too still needs a manual resolution. No stored format changed.
- **Test.** `internal/importer`: TestCorrectedFileEndsTheGapOfShiftedRows, TestCorrectedFileEndsTheGapOfAReusedNumber, TestDailyReportOfAnOriginalsDayEndsWithItsReturn.

## Earlier export ends reset gap

**Import: an earlier export ends the gap of a reset till.**

- **Found by** an independent tester (a model). The till had restarted its clock and numbers, and the morning's receipts passed for the rejected ones.
- **Cause.** Any receipt with the number on the neighbors' day was a correction, and so was any file with the neighbors.
- **Fix.** A correction needs the neighbors and a receipt with the number and amount. The ledger test then showed that receipts of several days can share an id under such a clock; each of those days is now a gap, where only the first was.
- **Cost.** A receipt whose number or amount is corrected as well as its clock needs a manual resolution. No stored format changed.
- **Test.** `internal/importer`: TestEarlierExportDoesNotEndTheGapOfAResetTill, TestReceiptsOfTwoDaysWithOneResetClockMakeBothDaysGaps.

## Earlier release gap survives

**Import: a gap of the previous release survives its correction.**

- **Found by** an independent tester (a model). Its row had no number.
- **Cause.** The path hash in the earlier id was ignored.
- **Fix.** A file at that path ends the gap if it adds a receipt with the row's readable time or number. The path alone is no evidence.
- **Cost.** A row with neither, or a deleted one, needs a manual resolution. No stored format changed.
- **Test.** `internal/importer`: TestEarlierReleasesRowWithoutANumberIsResolved.

## Gaps that need a resolve

**Two false gaps of imports end only with a resolve (fixed later).**

- **Found by** an independent tester (a model) of two fixes. Both stay, since each ended a wrong exact answer. No further fix was tried.
- A POSLog control transaction that voids a suspended one is sent as the void of an unknown id. `importer.TestPOSLogControlVoidOfASuspendedSaleIsNoGap`, expected to fail
- The gap of a row without a number names its neighbours' lanes, which their ids lack after a change of `receipt_scope`. `importer.TestCorrectionEndsAGapAfterAChangeOfReceiptScope`, expected to fail
- **Later.** The marked tests pass with control totals, which now [end both gaps](../decisions/import-gaps-end-on-evidence.md).

## Interrupted hides days

- **Found by** an independent tester (a model). An interrupted history import left its unsent days as exact zeros.
- **Cause.** The first batch ended `before_recording` for every later day.
- **Fix.** The days after the first batch are reported as gaps first, and resolved at the end. Reporting each day under
  its last transaction's id was dropped: resolving that id would also remove a real conflict.
- **Cost.** Two requests for an import of several batches.
- **Test.** `internal/importer`: TestInterruptedImportLeavesItsUnsentDaysAsGaps.

## Interrupted hides revised day

**Import: an interruption left the day of an unsent void's sale exact.**

- **Found by** an independent tester (a model), by reading the code.
- **Cause.** A long import reported only the days of its unsent transactions, not those of their originals.
- **Fix.** It finds and reports those days as it does for a rejected return.
- **Cost.** An import of several batches lists the gateway's receipts for originals whose ids have no date.
- **Test.** `importer.TestInterruptedImportMakesAGapOfTheDayThatAnUnsentVoidRevises`

## Neighbors end gap

**Import: other receipts end the gap of a row with a number and time.**

- **Found by** TestImportsOfAKnownLedger, on one of 1,000 seeds of the Toast mapping. A row without a store was never recorded, and its day became complete.
- **Cause.** A file with the row's neighbors was a correction, although the row's own number and time were readable.
- **Fix.** Only that receipt, or the same rows, correct it.
- **Cost.** Deleting such a row leaves its gap until it is resolved by hand. No stored format changed.
- **Test.** `internal/importer`: TestNeighborsDoNotEndTheGapOfARowWithANumberAndTime.

## Next day ends gap of dated row

**Import: the next day's receipts ended the gap of a row without a time.**

- **Found by** the ledger test, in 1 of 18,000 runs.
- **Symptom.** A file's first row had a date but no readable time. An export of the next day made its day exact without it.
- **Cause.** The row was looked for on its neighbors' day, where another receipt had its number.
- **Fix.** At an end of a file, a row with another date needs a receipt with its number on that date, or the corrected file.
- **Cost.** Deleting such a row no longer ends its gap.
- **Test.** `importer.TestNextDaysReceiptsDoNotEndTheGapOfARowWithADate`

## Other lane ends gap

**Import: another lane's file ended a gap.**

- **Found by** an independent tester (a model).
- **Symptom.** The gap of a row without a time ended when another lane had receipts with the numbers and minutes of its neighbors.
- **Cause.** The hashes of the neighbors omitted the lane, to be independent of `receipt_scope`.
- **Fix.** They include it. Hashes without a lane still match, so stored rejections end as before. The id's layout is unchanged.
- **Cost.** A correction that also changes the lane column, or is imported with an earlier release, can need a manual resolution. The report of a whole day still omits lanes.
- **Test.** `importer.TestAnotherLanesFileDoesNotEndTheGapOfARowWithoutATime`, `importer.TestStretchWithoutLanesFromAnEarlierReleaseIsResolved`

## Rejected file leaves day complete

- **Found by** an independent tester (a model). A file with no readable time made today the gap, and its true day was
  closed as complete.
- **Cause.** Neither its readable dates nor the other files' days were used.
- **Fix.** Both are gaps.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestReadableDateOfAnUnreadableTimeIsAGap.

## Rejected return without gap

**Import: a rejected return leaves its sale's day complete.**

- **Found by** an independent tester (a model). In POSLog, JSON Lines and under `receipt_scope: store`, the day was exact without its refunds.
- **Cause.** Rejections lost their links, and the day came only from a date in the id. CSV rows with an unknown type or no number lost them too.
- **Fix.** Every reader keeps the links, and an undated id is looked up in the import and at the gateway.
- **Cost.** One more listing of up to a correction window. A remote caller makes that window a gap. A sale with an undated id that is imported after the rejection still gets no gap. No stored format changed.
- **Test.** `internal/importer`: TestRejectedReturnMakesItsSalesDayAGap, TestRemoteImportMakesTheWindowOfARejectedReturnAGap.

## Rejected void makes no gap

- **Found by** an independent tester (a model). A void that named no recorded receipt left its sale on an exact day.
- **Cause.** The gateway lists no gap for it, and an empty `original_lane` was accepted.
- **Fix.** The importer reports its day and its original's, until the original arrives. The void of a sale that is never
  exported needs `POST /v1/rejected/resolve`.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestVoidWithoutItsOriginalMakesAGap.

## Rejection omits later day

- **Found by** an independent tester (a model). Two receipts with one id were rejected, and only the first one's day was
  a gap.
- **Cause.** A rejection kept only its earliest time.
- **Fix.** It keeps each time that can be another receipt or day, and each needs its own correction.
- **Cost.** None.
- **Test.** `internal/importer`: TestReusedNumberMakesBothDaysGaps.

## Repeat ends gap of reused number

**Import: a repeat ended the gap of other sales with its numbers.**

- **Found by** an independent tester (a model).
- **Symptom.** A till restarted its numbers, and its new receipts were conflicts. Importing the earlier export again made the day exact without them.
- **Cause.** Any receipt with the lane and number within an hour was the correction, also of an invalid receipt.
- **Fix.** The margin is 59 seconds plus the span of the rejected rows, and 59 seconds for a conflict at another time.
- **Cost.** A receipt whose time is corrected by more than that can need a resolution.
- **Test.** `importer.TestRepeatDoesNotEndTheGapOfAReusedNumber`
- **Second tester.** The finished copy of an open POSLog transaction has a later time, so that rejection keeps its hour (`TestPOSLogFinishedCopyEndsTheGapOfAnOpenTransaction`).

## Reused id ends gap

**Import: a reused id ends a gap under `--no-id-check`.**

- **Found by** an independent tester (a model).
- **Symptom.** Another receipt with a rejected receipt's id, 8 hours later, ends its gap. So does a JSON line with an invalid line's id.
- **Cause.** Such a rejection is reported under the receipt's id, which the gateway resolves when any transaction has it.
- **Open.** No fix was tried. A remote importer cannot list rejections, so under another id a true correction would leave its gap. Comparing times at the gateway needs a new field in the request and in the stored rejections.
- **Test.** `importer.TestReusedNumberDoesNotEndAGapWithoutTheIDCheck`, expected to fail
- **Later.** The marked test passes: an import's gap [ends only on evidence](../decisions/import-gaps-end-on-evidence.md).

## Shorter export ends gap

**Import: an export without a shifted row ended its gap.**

- **Found by** an independent tester (a model).
- **Symptom.** A row with an unquoted `1,250.00` was rejected. The same export without that row made the day exact.
- **Cause.** The file's fingerprint omitted shifted rows, so both files had the same one.
- **Fix.** A file with such a row is identified by the times of all its rows.
- **Cost.** None. A rejection that an earlier release reported keeps its weaker fingerprint.
- **Test.** `importer.TestExportWithoutAShiftedRowDoesNotEndItsGap`
