# After a restore, the winner's reconnect removed a `second_gateway` gap

- **Found by** an independent tester (a model).
- **Symptom.** A day was exact with 60,000 of 100,000 cents.
- **Cause.** Reports were numbered from the backup's generation, so the winner's later generation seemed to include them.
- **Fix.** While a store is restored, a report starts 2,000 generations later.
- **Cost.** None.
- **Tried and rejected.** The promised epoch as the generation: it changes with each claim, and a later generation replaces confirmed dates.
- **Test.** `replica.TestReportAfterARestoreIsNotTakenForAdopted`
