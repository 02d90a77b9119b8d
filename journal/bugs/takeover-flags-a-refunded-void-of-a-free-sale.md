# A takeover flagged a day with the refunded void of a free sale

- **Found by** an independent tester (a model), before the release, as a regression of [another fix](cancellation-stands-for-acked-refunds.md).
- **Symptom.** Two voids arrived after their sales' release, one of 0 or negative cents. A clean takeover left that day and all earlier ones unverified.
- **Cause.** The adopted refunds must equal some voids in cents and units, but the list of voids had only the positive ones.
- **Fix.** The list has every void. Only their upper bound leaves out the negative ones.
- **Test.** `gateway.TestTakeoverKeepsADayWithRefundedVoidsExact`
