# The storm-hour benchmark reported right answers as wrong

- **Found by** a developer (a model), running the reference chain with 30 days: 13 to 20 of about 50 checked answers. CI had no test that compared a closed store's open day.
- **Cause.** The oracle had the rules of the previous release. It counted a closed store's whole earlier day against an open day, expected no release on a closure day, and looked for behind stores only in the range itself. It also panicked on a full page of rows that were ranked by a bound.
- **Fix.** The oracle follows docs/queries.md and docs/coverage.md. A page's chain time is read before its snapshots, so one time between the last median seen and the page's own must explain all of its results.
- **Cost.** The oracle predicts no bounds. In a ranking by a bound, it checks that an omitted row belongs after the limit only where the bounds equal the value: on closed days, without a product filter.
- **Tests.** `stormbench.TestOracleAgreesOnTotalComparisons`, `stormbench.TestOracleChecksARankingByABound`
