# Rising omitted the largest certain rise

- **Found by** an independent tester (a model), in Chromium. A category with a lower bound of +46% was not listed, and 80 of 81 listed rows had no certain direction.
- **Cause:** The ranking used the change's value, which is null for a category with few cells of its own, and which folding can invert.
- **Fix:** Rising orders by the lower bound and Falling by the upper. Only proved directions are ranked, and the others are in a table of their own. A change without a value prints the bound that proves its direction.
- **Cost:** For an open day, few rows are ranked.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/ranking_by_bounds, in test/analyst.
