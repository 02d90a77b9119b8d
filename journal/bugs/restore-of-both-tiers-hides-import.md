# A restore of both tiers hid imported history

- **Found by** an independent tester (a model).
- **Symptom.** A day before the correction window was exact with 60,000 of 75,000 acked cents.
- **Cause.** The doubt covered only the correction window, and an import reaches further.
- **Fix.** Each earlier day whose raw data is not deleted becomes unverified. A gateway refuses history of the others.
- **Rejected.** Marking the whole history: an ordinary restart during a central loss would need totals for years.
- **Left out.** Closures without a transaction, [at first](restore-hides-an-import-into-a-closure.md).
- **A wrong guess.** My first test passed without the fix: it lowered the window, and the earlier window still counted.
- **Test.** `gateway.TestRestoreOfBothTiersUnverifiesTheDaysThatAnImportCanHaveChanged`
