# Gateway: rejection on verified day

- **Found by** an independent tester (a model). Sales that were rejected after their day was verified made no gap.
- **Cause.** Verification ended the gap of any rejection, even a later one.
- **Fix.** The rejected list keeps the days with a rejection since their last control totals.
- **Cost.** One field in the rejected file.
- **Test.** `internal/gateway`: TestOnlyLaterControlTotalsEndTheGapOfARejection.
