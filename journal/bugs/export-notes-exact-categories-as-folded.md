# Every exported category had a folding note

**Found by** an independent tester (a model).

**Symptom.** All 346 rows without a sign on the page said `May lack folded amounts`.

**Cause.** The page also requests the rate of own cells, which has no bounds. The export knew such measures by their names, and missed this one.

**Fix.** It uses the measure's kind.

**Tests.** `analyst.TestDashboardWithUnevenStores/exact_export_rows`.
