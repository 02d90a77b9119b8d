# An export called a removed store "Closed" on its trading days

- **Found by** an independent tester (a model). The store's unsold category said "Closed" beside its sales of another.
- **Cause:** `listCoveredStores` dropped every removed store that coverage did not name.
- **Fix:** It drops one only if it has sent nothing.
- **Cost:** None.
- **Test:** `export.TestRemovedStoreIsNotClosedOnItsTradingDays`
