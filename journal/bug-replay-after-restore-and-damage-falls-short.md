# Net sales fall short after a restore, log damage and two replays (fixed later)

- **Found by** the developers (models), with an independent tester's random load on real processes. It also occurs on 2bed0dd.
- **Symptom.** With a window of 5 days, a gateway was restored from a backup, and its log was damaged hours later. A whole replay followed each fault, without control totals. In about half of the runs, net sales ended 15,256 to 25,981 cents short of 10,592,989. The answer was partial, with gaps.
- **Cause.** The first replay took voids for cancellations that the adopted cells count as sales and refunds, and booked an [offset](bug-replayed-void-changes-net-sales.md) for them. The damage starts a new quarantine. That one books no offset once any raw data is deleted (`mayHaveLostVoidEffects`), so the cancellations hide as many cents of unreleased sales. In one run the adopted refunds exceeded the quarantined ones by exactly the 15,256 cents.
- **Wrong guess.** The days whose replay was refused as too old have the right net sales.
- **Tried.** Without that condition the test passes. But the lost range may hold the refund of a deleted sale, which gives the same sums, and an offset then overstates net sales (`gateway.TestLostRefundOfADeletedSaleIsNotTakenForAGuessedCancellation`). Carrying the offset into the new quarantine was not tried: its joined days differ, and a part of it may be unreleased.
- **Remedy.** The days stay gaps, and control totals correct them (`gateway.TestControlTotalsCorrectAReplayAfterARestoreAndLogDamage`).
- **Test.** `gateway.TestReplayAfterARestoreAndLogDamageKeepsNetSales`, marked as expected to fail.
- **Later.** The marked test, which now sends control totals, passes under [the signed balance](signed-balance.md).
