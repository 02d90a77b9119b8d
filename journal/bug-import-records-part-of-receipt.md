# Import: records part of receipt

- **Found by** an independent tester (a model). With interleaved lanes, a receipt was recorded without its row that
  lacked a number.
- **Cause.** Only the adjacent receipts were rejected with the row.
- **Fix.** In a file with scan times, every receipt near the row's time is. The ledger test showed that a row without a
  time needs its neighbors' times for this.
- **Also.** In 3 of 15,000 ledger runs the day was rightly a gap, but the corrected file then conflicted: pages of one row hid the scan
  times, or both neighbors had a reset clock (TestDamagedRowRejectsItsReceiptAcrossPagesAndWrongClocks).
- **Cost.** No format change.
- **Test.** `internal/importer`: TestRowWithoutANumberRejectsItsInterleavedReceipt, TestImportsOfAKnownLedger.
