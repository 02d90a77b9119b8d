# A side was 0 or null depending on the other columns

An independent tester (a model) found it. Adding a refund column turned folded sales into 0, and true zero sales into null.

- **Cause:** A side counted as having cells if any accumulated measure was not 0.
- **Fix:** In a comparison, each measure is judged by itself and by sales. Net sales keep a value if either part has one, so rows still add up.
- **Cost:** Sales are null, not 0, in a row of an unfinished day that has only refunds.
- **Test:** `TestSideDoesNotDependOnTheOtherColumns`
