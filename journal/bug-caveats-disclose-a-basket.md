# The first caveats disclosed facts about one basket

An independent tester (a model) found it. They named the new category of one withheld basket, showed whether a voided basket had a coupon, and show the hour of a single folded coupon.

- **Cause:** They were computed from raw lines, with no threshold.
- **Fix:** An outdated catalog is reported only with a released cell of `unknown`, and then also ends `is_exact` by product. A void gets a caveat on any day that is known to have negative sales. **The single coupon is open:** a true bound needs the caveat in the version that has the cell. Marking every cell that could hold a negative category would disclose nothing, but would remove those bounds for good; it was not built. Two stores with equal cells, of which one has a coupon, can get equal answers only if both lose their bounds or one has false ones.
- **The single coupon, second attempt (by analysis, not built):** If the cells are equal, the answers must be, and only null is true for a coupon of any size. So either every folded cell loses its bounds, or the coupon is withheld. Withholding it until the day's close hides the hour in the caveat, but a busy store's `withholding` and `reserved_hours` would then change in that hour, or else comparisons would silently lack the line. It would also remove the hourly bounds of every department instead of one. A caveat on every open day hides the hour, and costs every store its live bounds. Each is worse than the one bit that leaks, which is about a cell of 10 or more shoppers.
- **Cost:** On a day with coupons, any void removes the bounds of refunds. A voided negative line that no cell or caveat shows still sets its own caveat.
- **Test:** `TestOutdatedCatalogIsReportedOnlyWithReleasedUnknownSales`, `TestCaveatsDoNotShowWhetherAVoidedBasketHadACoupon`; `TestCaveatsDoNotShowTheHourOfOneCoupon` is expected to fail.
