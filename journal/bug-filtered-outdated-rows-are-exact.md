# With a product filter, the rows of an outdated catalog are exact

- **Found by** an independent tester (a model) of the caveats.
- **Symptom.** By category, with a filter of the new category and `unknown`, the answer was exact with 18,000 of that category's 36,000 cents. Its bounds were null.
- **Cause.** `hasMisplacedSales` ignored a query with a product filter. Only the total was then tested, and it has both categories.
- **Fix.** It ignores only a filter without `unknown`. There the test of the total finds the missing sales.
- **Cost.** None.
- **Test.** `query.TestFilteredRowsOfAnOutdatedCatalogAreNotExact`
