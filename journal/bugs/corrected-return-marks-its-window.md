# A corrected return made a later takeover flag its window

- **Found by** an independent tester (a model), on real processes. It is a regression of [the rule for days with a rejection](rejection-hides-a-missing-refund.md).
- **Symptom.** A malformed return was rejected, and the totals differed by it until its correction. After one clean takeover, 5 of 10 days were exact.
- **Cause.** Differing refunds gave the earlier days the permanent caveat `OUTSIDE_LANES`.
- **Fix.** That of [corrected totals](corrected-totals-flag-a-window-after-a-takeover.md), which has the same cause, covers it. It has no further cost.
- **Test.** `gateway.TestCorrectedReturnLeavesNoFlagAfterATakeover`
