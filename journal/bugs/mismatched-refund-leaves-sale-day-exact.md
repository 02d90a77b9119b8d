# Totals that showed a missing refund left its sale's day exact

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A returns desk could not reach a running gateway, and dropped 12 returns. The totals made their day a gap, and the day of their sales stayed exact.
- **Cause.** [Differing refunds](dropped-refund-leaves-sale-day-exact.md) flagged earlier days only if their day had a downtime or was unverified.
- **Fix.** Totals whose refunds have differed since they were sent flag the days that a refund can revise, until the mismatch ends. A day with a missing lane or an unfinished replay is left to those rules.
- **Failed attempt.** Flagging for any differing refunds failed 5 of the recovery model's 100 seeds: a refund that arrives after the close outdates the totals, and shows no loss. The sign of the difference would tell, but would let a remote caller search for a withheld refund.
- **Cost.** Mistyped refunds flag two correction windows until they are corrected, also after a clearing. With lanes, those days then needed totals after a takeover, which was a [regression](corrected-totals-flag-a-window-after-a-takeover.md).
- **Follow-up.** A day with a rejection was exempt at first, which was [wrong](rejection-hides-a-missing-refund.md).
- **Test.** `gateway.TestTotalsThatShowAMissingRefundFlagTheDayOfItsSaleUntilTheyAgree`
- **A test that expected the bug.** In `TestRestoredStoreIsPartialUntilItsGatewayReconnects`, the till that only the totals show also had two returns, one of them of the first day's sales. The test expected that day to be exact, and compared only its sales. It now expects that for a till without returns, and an inexact day for the original input.
