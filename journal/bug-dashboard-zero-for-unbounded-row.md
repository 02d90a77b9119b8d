# The heat map showed 0 for an hour whose folded cell summed to 0

- **Found by** a developer (a model), reading the new caveats. Kefir and coupons had folded into a cell of 0.00, and kefir's hour read 0.
- **Cause:** The page takes a missing row for 0, and only exports were told that a caveat can hide one.
- **Fix:** A batch's result has `has_unbounded_rows`, and the page then says "Folded or zero".
- **Cost:** One optional member of the reply. It covers the whole result, so a true 0 of another store is not shown as one either.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/rows_without_bounds, in test/analyst.
