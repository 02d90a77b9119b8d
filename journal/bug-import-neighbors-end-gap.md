# Import: other receipts end the gap of a row with a number and time

- **Found by** TestImportsOfAKnownLedger, on one of 1,000 seeds of the Toast mapping. A row without a store was never recorded, and its day became complete.
- **Cause.** A file with the row's neighbors was a correction, although the row's own number and time were readable.
- **Fix.** Only that receipt, or the same rows, correct it.
- **Cost.** Deleting such a row leaves its gap until it is resolved by hand. No stored format changed.
- **Test.** `internal/importer`: TestNeighborsDoNotEndTheGapOfARowWithANumberAndTime.
