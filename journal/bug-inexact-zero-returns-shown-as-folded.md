# The dashboard blamed folding for returns that a store had lost

- **Found by** reading, and confirmed on real processes. Inexact returns of 0 were labelled "Folded or zero".
- **Cause:** Every 0 with other bounds was taken for a folded amount.
- **Fix:** A 0 of a measure with returns that has no bounds is "Unknown or zero", and "No data" in the chart. The heatmap's hours still say "Folded or zero".
- **Cost:** None.
- **Test:** `analyst.TestDashboardAndExportShowInexactReturns`
