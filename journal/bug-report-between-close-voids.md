# A day report between two voids of the same ten minutes becomes a mismatch (open)

An independent tester (a model) found it. The tills count voids as cancellations. The day is verified after the first void, and a lasting `control_total_mismatch` after the second.

- **Cause:** `mergeLaterVoids` merges the voids of ten minutes, so `listReports` loses the report that had agreed.
- **Test:** `gateway.TestReportBetweenTwoCloseVoidsStaysVerified` is expected to fail.
