# A takeover flags a busy day with refunded voids

- **Found by** an independent tester (a model), before the release, as a regression of [another fix](cancellation-stands-for-acked-refunds.md).
- **Symptom.** A closed day had 200 returns, 10 cancellations, and 3 voids that arrived after their sales' release. A clean takeover left it and all earlier days unverified.
- **Cause.** One search of 100,000 steps for the refunded voids ran over the voids and the returns together.
- **Fix.** The voids alone are searched first, and the last one is looked up by its amounts. That finds 3 refunded voids beside 170 cancellations and any number of returns.
- **Tried and rejected.** Proving a released day without a search, if its net sales equal the adopted ones. With 4 refunded voids among 154, the search for their booking failed too, and 32,090 acked cents left both the sales and the refunds without a flag. Undoing the other fix would lose returns without a flag.
- **Second fix.** 4 refunded voids beside 150 cancellations still failed. [The outboxes now keep each booking](../decisions/outboxes-keep-verdicts.md), so no search is needed. For a replay without those, the search leaves out each branch whose cents or footfall cannot reach the adopted sales. It finds 4, 6 and 10 refunded voids beside 300 cancellations in the test.
- **Tests.** `gateway.TestTakeoverKeepsADayWithRefundedVoidsExact`, `gateway.TestTakeoverKeepsABusyDayWithManyRefundedVoidsExact`, `gateway.TestReplayFindsManyRefundedVoids`
