# POSLog: empty store counts everywhere

- **Found by** an independent tester (a model). A transaction with no store counted at every store that imported the
  file.
- **Cause.** It was never matched with `stores`.
- **Fix.** It follows the mapping of `""`, or is rejected if others name a store.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestPOSLogEmptyStoreIsNotEveryStore.
