# Gateway: rejection on verified day

- **Found by** an independent tester (a model). Sales that were rejected after their day was verified made no gap.
- **Cause.** Verification ended the gap of any rejection, even a later one.
- **Fix.** The rejected list keeps the days with a rejection since their last control totals.
- **Cost.** Two fields in the rejected file. With one, a tester showed that a repeat of the sales alone ended the gap.
- **Test.** `internal/gateway`: TestOnlyLaterControlTotalsEndTheGapOfARejection.
