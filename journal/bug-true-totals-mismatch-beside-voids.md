# True control totals were a mismatch beside voids

A random load with control totals found both cases. Net sales were right, and the day stayed a gap.

- **Cause:** A report had to apply the later voids of sales and of returns up to one time, although the manual lets a till choose for each. And if the cells had refunded a void that a replay cancelled, a restore after that day's deletion found a shortfall with no margin to explain it.
- **Fix:** Two more reports are accepted: all later voids of one kind, and none of the other. A shortfall that is equal in sales and refunds, and within a deleted day's cancellations, counts as that difference.
- **Cost:** None.
- **Test:** `gateway.TestControlTotalsMayKeepLaterVoidedSalesAndDropLaterVoidedReturns`, `TestVerifiedDayWhoseVoidTheReplayDecidedOtherwiseSurvivesItsDeletionAndARebuild`
