# The first caveats removed bounds that were true

An independent tester (a model) found it. A return that was voided at once, a ninth range of days, a coupon beside a complete category, or any closed store in the chain made exact figures null.

- **Cause:** Refunds were tested line by line; every caveat kept 8 ranges; a department's caveat ignored which categories had their own breakdown cell; and the chain's time stood for "some day is cut by hour".
- **Fix:** Refunds are summed by cell, hour and category first. An unconditional caveat keeps up to 128 ranges. A daily caveat lists its complete members, which the breakdown already shows. Only a row with unpaired hours can have a closed store.
- **Cost:** One more caveat field, for the first 64 categories of a department. A category without a breakdown cell at one store with a folded coupon still has no bounds for the chain.
- **Test:** `TestReturnThatIsVoidedBeforeItsReleaseLeavesNoCaveat`, `TestCaveatsOfManyDaysLeaveTheDaysBetweenExact`, `TestCompleteCategoryKeepsItsBoundsBesideCoupons`, `TestUnselectedClosedStoreRemovesNoBound`
