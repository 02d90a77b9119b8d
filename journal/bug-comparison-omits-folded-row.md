# A comparison omits a row whose only cells are folded ones of the earlier range

- **Found by** an independent tester (a model) of the bounds.
- **Symptom.** By store, with a category filter and a bound in `columns`, a store with folded earlier sales had no row. The total's bound included them, and the answer was not exact.
- **Cause.** `hasHiddenCells` read only the query's own range, though the manual says that a row with only folded cells is listed.
- **Fix.** It reads every side that the columns use. Rows under a caveat had the same mistake, and are now listed for any of the ranges.
- **Cost.** Such a comparison has more rows. The reference model of the property test had the same rule, and changed with it.
- **Tests.** `query.TestComparisonListsARowWithOnlyFoldedEarlierSales`, `query.TestComparisonListsARowWhoseEarlierFoldedSalesCancelOut`
