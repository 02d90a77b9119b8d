# A takeover flags a busy day with refunded voids

- **Found by** an independent tester (a model), before the release, as a regression of [another fix](cancellation-stands-for-acked-refunds.md).
- **Symptom.** A closed day had 200 returns, 10 cancellations, and 3 voids that arrived after their sales' release. A clean takeover left it and all earlier days unverified.
- **Cause.** One search of 100,000 steps for the refunded voids ran over the voids and the returns together.
- **Fix.** The voids alone are searched first, and the last one is looked up by its amounts. That finds 3 refunded voids beside 170 cancellations and any number of returns.
- **Tried and rejected.** Proving a released day without a search, if its net sales equal the adopted ones. With 4 refunded voids among 154, the search for their booking failed too, and 32,090 acked cents left both the sales and the refunds without a flag. Undoing the other fix would lose returns without a flag.
- **Still open.** Larger subsets, such as 4 refunded voids beside 150 cancellations, or 3 beside 200 returns and a new refund. The figures are right, and control totals end the flag. A replayed cancellation is two terms of the evidence, one for each of its records, so 3 beside 300 fail too. A complete fix books the difference as one sum, and must then handle the undo of a single void.
- **Tests.** `gateway.TestTakeoverKeepsADayWithRefundedVoidsExact`; for the open case, `gateway.TestTakeoverKeepsABusyDayWithManyRefundedVoidsExact`
