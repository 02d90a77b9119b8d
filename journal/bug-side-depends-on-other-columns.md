# A side was 0 or null depending on the other columns

An independent tester (a model) found it. Adding a refund column turned folded sales into 0, and true zero sales into null.

- **Cause:** A side counted as having cells if any accumulated measure was not 0.
- **Fix:** On a compared side, each measure is judged by itself and by sales. Net sales keep a value if either part has one, so rows still add up. The first fix applied this to the value of the range too, and the fault checker caught it: a row with only refunds lost the footfall of 0 that a plain query gives it.
- **Cost:** A compared side of sales is null, not 0, in a row of an unfinished day that has only refunds.
- **Test:** `TestSideDoesNotDependOnTheOtherColumns`, `TestRowWithOnlyRefundsHasTheSameValuesInAComparison`
