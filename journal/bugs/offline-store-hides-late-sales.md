# An answer did not say that an offline store may hold late sales

- **Found by** an independent tester (a model).
- **Symptom.** A closed day was exact, with no signal, while its store was offline with a late upload of it.
- **Cause.** Coverage named a store only for the hours that it had not released.
- **Fix.** `overdue` names each store that has missed a release, on the days that it could still revise. `is_exact` stays: some stores are offline on any day, so no answer of a chain would be exact. The binary result has version 4 for it.
- **Left out.** The dashboard, the readable exports and the change feed do not show it. An online store's single late sale is still listed only at the next release, since an earlier listing would time it.
- **Test.** `query.TestOfflineStoreIsListedOnTheDaysThatItCanStillRevise`
