# Import: short totals

- **Found by** an independent tester (a model). A damaged store name, and a file cut between rows, gave short exact
  totals.
- **Cause.** The row counted as another store's, and the cut is invisible.
- **Fix.** A rare store value that resembles this store's, or shares its receipts, is rejected. **Open:** the cut file
  equals a whole shorter export. `columns.subtotal` or control totals show it.
- **Why no fix is possible.** Every prefix of whole rows of a valid export is the valid export of a till that sold less, byte for byte,
  so a rule that rejects the one rejects the other. Withholding each file's last receipt would make every import a gap, and would still miss a cut
  between receipts. A last receipt with fewer rows than the others is ordinary. Only a total from outside the rows can show the cut.
- **Also.** A last line without a line break is refused if its last field only begins other rows' values, as `bre` does `bread`
  (`TestLastTextFieldThatIsCutIsRefused`).
- **Cost.** A whole file that ends so needs a line break.
- **Test.** `internal/importer`: TestDamagedStoreNameIsRejected; TestFileCutBetweenRowsIsNoticed (expected to fail).
- **Later.** An imported day is [exact only on evidence](import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
