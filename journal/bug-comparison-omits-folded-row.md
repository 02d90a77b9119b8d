# A comparison omits a row whose only cells are folded ones of the earlier range (open)

- **Found by** an independent tester (a model) of the bounds.
- **Symptom.** By store, with a category filter and a bound in `columns`, a store with folded earlier sales had no row. The total's bound included them, and the answer was not exact.
- **Cause.** `hasHiddenCells` reads only the query's own range, though the manual says that a row with only folded cells is listed.
- **Test**, expected to fail. `query.TestComparisonListsARowWithOnlyFoldedEarlierSales`
