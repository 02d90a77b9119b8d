# Import: drops distinct receipts

- **Found by** an independent tester (a model). 18 of 900 Toast orders with 16-digit numbers, and a Square refund at a
  whole minute, were dropped as duplicates.
- **Cause.** A number that ends in 0 was taken for a rounded one, and a whole minute for lost seconds, whatever the rest
  of the file showed.
- **Fix.** Rounding is assumed only where a file or recorded day has no exact number, and then only rejects. Lost
  seconds are assumed only in an export without seconds, or for several receipts.
- **Cost.** A rounded copy is now a conflict and no duplicate.
- **Test.** `internal/importer`: TestLongReceiptNumbersAreNotTakenForRoundedOnes, TestRefundAtAWholeMinuteIsNoCopy.
