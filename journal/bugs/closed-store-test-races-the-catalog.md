# A test of a closed store failed under load

- **Found by** a developer (a model), in one run.
- **Symptom.** `cases.TestClosedStoreWithLateSalesIsUnfinished` timed out, and its output had a `control_total_mismatch`.
- **A wrong guess.** That gap is always there: the test sends late sales after the day's totals.
- **Cause.** The test did not wait for the gateway to get the closed date. Without it, the gateway also withholds the current day, so the unfinished range is a day longer. Applying the date after the gateway's stop gave that output and timeout. The failed run's own output was not kept.
- **Fix.** The test waits for the revision. The product was right.
