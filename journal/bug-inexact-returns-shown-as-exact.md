# Exports and the dashboard hid that returns were not exact

- **Found by** an independent tester (a model). After a gateway lost its disk, returns of an earlier day were booked on their own day. The readable CSV and the cards showed the sale's day as "Returns 0.00, Net sales 200.00", with no sign or note. The truth was 120.00 and 80.00.
- **Cause:** Without bounds, `is_exact` was the only signal of the caveats of unlinked and lost returns, and neither read it. It was also true for a result by day that spanned all of the caveat's days, so the command line's table said `exact: true` under wrong rows. The other caveats need a product or an hour, where bounds and `has_unbounded_rows` show them.
- **Fix:** The engine lists the affected rows. An export notes each and leaves its zero returns empty, the page gives them a sign and a line in its banner, and the result is not exact. Requesting bounds for every figure with returns was not tried: every page would pay for them, and a refreshable export's columns would change.
- **Cost:** A batch's result has the optional `inexact_return_rows`. It is computed only while some store has such a caveat.
- **Test:** `analyst.TestDashboardAndExportShowInexactReturns`, `query.TestReturnsOfAdoptedSalesAreNotExactBySaleDate`
