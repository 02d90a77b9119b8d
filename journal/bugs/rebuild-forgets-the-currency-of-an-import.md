# A rebuild forgets the currency of an import

- **Found by** an independent tester (a model), by reading. A Go test reproduced it.
- **Symptom.** A file in JPY is imported while the chain file names no currency, so its days are unverified. Both checkpoints are then damaged. After the rebuild, agreeing control totals make those days exact in a chain that counts USD.
- **Cause.** Only the checkpoint had `currency_days`. The log kept `unverified_days`, which totals end, and the imported transactions. `--rebuild` with a readable checkpoint was not affected.
- **Fix.** Progress records have `currency_days` too, and a rebuild takes them from the last one.
- **Cost.** About 60 bytes in each progress record of a store with such an import. A record keeps 8 currencies with 128 ranges of days each. After a rebuild, further currencies match no chain's, and joined ranges flag the days between them.
- **Tests.** `gateway.TestLossOfBothCheckpointsKeepsTheCurrencyOfAnImport`, `gateway.TestManyCurrenciesFitAProgressRecordAndKeepTheirDays`
