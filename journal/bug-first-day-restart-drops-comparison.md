# A restart after a store's first sale dropped that day from comparisons

- **Found by** an independent tester (a model). The comparison was null.
- **Cause.** `recording_since` came from the current process's start.
- **Fix.** The checkpoint saves the last start that preceded the first transaction.
- **Cost.** One checkpoint field.
- **Test.** `gateway.TestRestartAfterTheFirstSaleKeepsTheRecordingStart`
