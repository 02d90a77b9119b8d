# An export of a moved category was an exact 0.00

- **Found by** an independent tester (a model). A refreshable URL named a category and its department, or a store and its region. After a move it gave 0.00 with "All received", or "Closed".
- **Cause:** The engine rightly sums an empty selection to 0. Only the [dashboard](bug-dashboard-exclusive-filters-show-zero.md) checked for one.
- **Fix:** The coverage note names each listed member that another filter excludes. If none is left, every figure is empty.
- **Cost:** None.
- **Test:** `export.TestFiltersThatExcludeEachOtherGiveNoZero`
