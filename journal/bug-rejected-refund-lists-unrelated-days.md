# A rejected refund listed days that it could not change

Two fault tests found it, after the fix in [the malformed void](bug-malformed-void-before-its-sale.md). A restored gateway with a stopped clock rejected sales and their voids, and listed the whole correction window. Control totals for those days, which nobody had replayed, then mismatched for good. And a return dated in the year 2000 listed its sale's day.

- **Cause:** A void's original counted as possibly adopted although it was in the rejected list. A return's date was not compared with its sale's.
- **Fix:** A void whose original is rejected too lists only its own days. So does a return that is dated too early to be linked, since its resubmission would be booked at its own time.
- **Cost:** If such a return's date is merely wrong, its sale's day stays exact until the corrected return revises it, as in earlier releases. Its day of arrival is a gap. Listing the sale's day would be more cautious, and contradicts `cases.TestRejectedSalesAreAGapOnTheirDayOfArrival`.
- **Wrong guess:** That both failures had the first cause.
- **Tests:** `gateway.TestVoidOfARejectedSaleListsNoUnreplayedDay`, `TestRejectedReturnThatIsDatedLongBeforeItsSaleListsOnlyItsOwnDays`
