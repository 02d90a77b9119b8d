# Import: records part of receipt

- **Found by** an independent tester (a model). With interleaved lanes, a receipt was recorded without its row that
  lacked a number.
- **Cause.** Only the adjacent receipts were rejected with the row.
- **Fix.** In a file with scan times, every receipt near the row's time is. The ledger test showed that a row without a
  time needs its neighbors' times for this.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestRowWithoutANumberRejectsItsInterleavedReceipt, TestImportsOfAKnownLedger.
