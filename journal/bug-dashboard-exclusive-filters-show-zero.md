# Filters that exclude each other gave an exact 0.00

- **Found by** an independent tester (a model), in Chromium. After a category or store had moved, a bookmark of it and its old parent showed "Complete" and 0.00, or "Closed".
- **Cause:** The aggregator rightly sums an empty selection to 0, and the page printed that under the member's name.
- **Fix:** The page names each chosen member that another filter excludes, offers to remove that filter, and shows no figure if none is left.
- **Cost:** None.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/filters_that_exclude_each_other, TestDashboardFollowsOperations/moved_category, in test/analyst.
