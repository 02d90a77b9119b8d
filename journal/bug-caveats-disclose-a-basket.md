# The first caveats disclosed facts about one basket

An independent tester (a model) found it. They named the new category of one withheld basket, showed whether a voided basket had a coupon, and show the hour of a single folded coupon.

- **Cause:** They were computed from raw lines, with no threshold.
- **Fix:** An outdated catalog is reported only with a released cell of `unknown`, and then also ends `is_exact` by product. A void gets a caveat on any day that is known to have negative sales. **The single coupon is open:** a true bound needs the caveat in the version that has the cell. Marking every cell that could hold a negative category would disclose nothing, but would remove those bounds for good; it was not built. Two stores with equal cells, of which one has a coupon, can get equal answers only if both lose their bounds or one has false ones.
- **Cost:** On a day with coupons, any void removes the bounds of refunds. A voided negative line that no cell or caveat shows still sets its own caveat.
- **Test:** `TestOutdatedCatalogIsReportedOnlyWithReleasedUnknownSales`, `TestCaveatsDoNotShowWhetherAVoidedBasketHadACoupon`; `TestCaveatsDoNotShowTheHourOfOneCoupon` is expected to fail.
