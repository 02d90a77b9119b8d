# Corrected totals made a later takeover flag two windows

- **Found by** an independent tester (a model), on real processes. A regression of the fix of [differing refunds](mismatched-refund-leaves-sale-day-exact.md).
- **Symptom.** Totals with a wrong `refund_cents`, or sent a second before the last return, agreed soon after. A takeover days later left every earlier day unverified until it had totals.
- **Cause.** The flags reached a successor as the caveat `OUTSIDE_LANES`, which is permanent.
- **Fix.** Totals alone set no such caveat. A successor [derives the flags from the mismatch](takeover-forgets-missing-refunds.md). Only a clearing, which removes that mismatch, still marks the days.
- **Failed attempt.** Marking at the next refresh of the caveats lost the flags in a takeover right after the clearing, whose version refreshes none. Refreshing them there could show an aggregator a late sale. So the clearing tells the outboxes, and a successor marks the adopted flags before a cleared day.
- **Cost.** Any adopted flag within two windows before a cleared day needs that day's own totals, and not only the lanes.
- **Tests.** `gateway.TestCorrectedRefundTotalsFlagNoDayAfterATakeover`, `gateway.TestTakeoverKeepsTheFlagsOfClearedMissingRefunds`
