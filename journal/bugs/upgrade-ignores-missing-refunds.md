# A mismatch of 0.5.0 flagged no sale's day

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Totals had shown 12 missing returns to 0.5.0. After the upgrade the day of their sales stayed exact, even when the totals were sent again.
- **Cause.** Only a change of totals added a day to `unmatched_refund_days`, and the upgrade left that set empty.
- **Fix.** The upgrade adds each day whose totals have more refunds or voids than the gateway.
- **Rejected.** Adding every mismatched day would flag two windows for a refund that only followed the close. The sign is safe to use here, since no caller can repeat an upgrade.
- **Cost.** An old, uncleared mismatch in refunds flags two windows at the upgrade. A day that 0.5.0 may have imported is exempt, as any imported day is.
- **Test.** `gateway.TestUpgradeFlagsTheDaysOfRefundsThatEarlierTotalsShow`
