# The dashboard showed an open day's change as exact

- **Found by** an independent tester (a model), in Chromium. A store had +76.5% in green, and had truly fallen 23.9%.
- **Cause:** The page asked for bounds only with a product filter or the hour grain. A comparison of an open day leaves out both days' day cells, so it has bounds without either.
- **Fix:** Every comparison column is requested with both bounds. So is the lower bound of a sum, which a negative folded part can lower. A readable export with such bounds has a Folding note.
- **Cost:** More columns in each batch and in a panel's export. Not timed. Asking only for ranges that have not ended was rejected: an offline store's day stays open for days.
- **Test:** TestDashboardClaimsOnlyWhatIsProved/changes_of_an_open_day, and null_bounds, in test/analyst.
