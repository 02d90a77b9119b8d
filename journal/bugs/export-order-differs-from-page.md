# An export by change had another order than the page

**Found by** an independent tester (a model).

**Symptom.** A stopped category was first on the page, and near the end of the file.

**Cause.** The page ranks a change without a value by the bound that proves its direction. The engine puts it last.

**Fix.** The readable layout applies the page's rule.

**Tests.** `analyst.TestDashboardWithUnevenStores/export_order`.
