# A card showed one side of a comparison, or 0.00 for moved sales

- **Found by** an independent tester (a model), in Chromium. 926.59 stood above "A week earlier 245.63" with no line for this period. A day whose sales were posted on another read "Nothing was recorded".
- **Cause:** The current side had no bounds, so a folded one looked absent. No reason for an empty figure covered late postings.
- **Fix:** The current side has bounds and always a line. An empty figure of a store with a posting across the range's end is "Posted late or zero".
- **Cost:** None.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/folded_side and moved_sales, in test/analyst.
