# A day report between two voids of the same ten minutes becomes a mismatch

An independent tester (a model) found it. The tills count voids as cancellations. The day is verified after the first void, and a lasting `control_total_mismatch` after the second.

- **Cause:** `mergeLaterVoids` merges the voids of ten minutes, so `listReports` loses the report that had agreed.
- **Fix:** The first 256 times of a day's later voids are kept to the second. Only further ones are merged.
- **Cost:** Up to 256 more entries in a day's totals. A report between two voids past that limit, or in one second, can still be a mismatch.
- **Test:** `gateway.TestReportBetweenTwoCloseVoidsStaysVerified`.
