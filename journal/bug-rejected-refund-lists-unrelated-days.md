# The void of a rejected sale listed the whole correction window

The fault checker found it, after the fix of [the malformed void](bug-malformed-void-before-its-sale.md). A restored gateway with a stopped clock rejected sales and their voids, and listed every unreplayed day of the window. Control totals for those days, which nobody had replayed, then mismatched.

- **Cause:** A void's original counted as possibly adopted although it was in the rejected list.
- **Fix:** A void whose original is rejected too lists only its own days. It costs nothing.
- **Wrong guess:** That `cases.TestRejectedSalesAreAGapOnTheirDayOfArrival` failed for the same cause. Its misdated batch has returns, whose sales' day is rightly a gap, so the test changed. Exempting a return that is dated long before its sale was undone: that date may be wrong, and the day was exact without the refund.
- **Test:** `gateway.TestVoidOfARejectedSaleListsNoUnreplayedDay`
