# A breakdown counted anonymous baskets after the switch to `ignore`

- **Found by** an independent tester (a model).
- **Symptom.** A new cell of 50,604 cents had no identified shopper.
- **Cause.** Saved rows, and the sums of expired sales, kept the identity that `distinct` had given each basket.
- **Fix.** Such an identity counts only while the setting holds. Stricter settings also drop the pending weekly rows, whose certificate rests on the earlier ones. Those days then have no weekly breakdown.
- **Test.** `privacy.TestBreakdownCountsAnonymousBasketsByTheCurrentSetting`, `privacy.TestReducedSumsCountAnonymousBasketsByTheCurrentSetting`, `privacy.TestStricterSettingsEndThePendingWeeklyRows`
