# Import: short totals

- **Found by** an independent tester (a model). A damaged store name, and a file cut between rows, gave short exact
  totals.
- **Cause.** The row counted as another store's, and the cut is invisible.
- **Fix.** A rare store value that resembles this store's, or shares its receipts, is rejected. **Open:** the cut file
  equals a whole shorter export. `columns.subtotal` or control totals show it.
- **Cost.** None.
- **Test.** `internal/importer`: TestDamagedStoreNameIsRejected; TestFileCutBetweenRowsIsNoticed (expected to fail).
