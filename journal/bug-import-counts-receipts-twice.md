# Import: counts receipts twice

- **Found by** an independent tester (a model). Receipts under another lane, and a headerless overlap of one row,
  counted twice.
- **Cause.** Identity was the id.
- **Fix.** The same number, time and totals under another lane are a conflict. **Open:** the file with the one-row
  overlap equals that of a shopper who buys an item twice, so any rule that rejects it rejects ordinary files.
  `columns.line` decides it.
- **Failed attempt.** One receipt with the same number, second and total was evidence at first. Two generated imports of
  ten lanes each, whose numbers follow the clock, then had 7 false conflicts in 100,000. It now takes two in succession.
- **Cost.** Lanes that are imported separately and look alike need `--no-id-check`.
- **Test.** `internal/importer`: TestReceiptsUnderAnotherLaneAreConflicts; TestOverlapOfOneRowWithoutAHeaderCountsOnce
  (expected to fail).
