# A second restore dropped the gap of the first

- **Found by** an independent tester (a model).
- **Symptom.** A closed store was exact with 180,000 of 195,000 cents.
- **Cause.** The incremental backup kept the summary without the gap, since its version was unchanged.
- **Fix.** A backup saves the promise of a store that is still unavailable, and an accepted loss is in the catalog.
- **Cost.** One field in the reply to a backup.
- **Test.** `cases.TestRestoredStoreWithPastClosedDateIsUnavailable`
