# A lift's `is_exact` ignored its control

An independent tester (a model) found it. It was found by reading the code.

- **Cause:** Only a partial control changed the summary.
- **Fix:** Both sides must be exact.
- **Cost:** None.
- **Test:** `TestLiftIsExactOnlyIfBothSidesAre`
