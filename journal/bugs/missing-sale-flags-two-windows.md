# One missing sale flagged two windows

- **Found by** an independent tester (a model), on real processes. A regression of the fix of [differing refunds](mismatched-refund-leaves-sale-day-exact.md).
- **Symptom.** Totals with `transaction_count` and without `footfall` showed one missing sale. All earlier days were unverified, also after a clearing.
- **Cause.** Each transaction that `footfall` did not explain counted as a void. The flags then lasted as long as any field differed.
- **Fix.** A lone transaction that changes `sales_cents` is no void of an earlier day. Totals that agree in refunds and voids end the flags, even if their sales differ, so sending `footfall` is the remedy for several.
- **Rejected.** Taking any difference in `sales_cents` for the explanation. A till that is cut off drops its sales and its voids together.
- **Cost.** Two or more missing sales still flag both windows until `footfall` is sent.
- **Test.** `gateway.TestMissingSalesFlagEarlierDaysOnlyIfTheyMayHideAVoid`
