# Import: counts receipts twice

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
- **Later.** An imported day is [exact only on evidence](import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
