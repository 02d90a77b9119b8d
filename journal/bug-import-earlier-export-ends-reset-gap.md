# Import: an earlier export ends the gap of a reset till

- **Found by** an independent tester (a model). The till had restarted its clock and numbers, and the morning's receipts passed for the rejected ones.
- **Cause.** Any receipt with the number on the neighbors' day was a correction, and so was any file with the neighbors.
- **Fix.** A correction needs the neighbors and a receipt with the number and amount. The ledger test then showed that receipts of several days can share an id under such a clock; each of those days is now a gap, where only the first was.
- **Cost.** A receipt whose number or amount is corrected as well as its clock needs a manual resolution. No stored format changed.
- **Test.** `internal/importer`: TestEarlierExportDoesNotEndTheGapOfAResetTill, TestReceiptsOfTwoDaysWithOneResetClockMakeBothDaysGaps.
