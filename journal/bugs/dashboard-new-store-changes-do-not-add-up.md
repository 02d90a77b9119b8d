# Today's changes did not add up with a new store

**Found by** an independent tester (a model).

**Symptom.** The rows had +4.5K, "–" and +388, and the total +38.6K.

**Cause.** While a day is open, the engine leaves a side without cells unknown. The total counts the new store's earlier side as 0.

**Fix.** The page gives a row whose stores all opened after the earlier period its compared value as the amount. Changing the engine would also fix the export, where that field stays empty. But peers prune a ranking by these values, so it would give wrong top rows during a rolling upgrade.

**Tests.** `analyst.TestDashboardWithUnevenStores/new_store`.
