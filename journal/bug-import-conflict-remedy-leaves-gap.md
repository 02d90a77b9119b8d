# Import: the remedy of a time conflict leaves its gap

- **Found by** an independent tester (a model). Importing the earlier export again did not end it.
- **Cause.** The report named only the rejected copy's time.
- **Fix.** It also names the recorded receipt, if the copy has its totals under another lane, zone or date. Any other copy can be a further sale, so it must not end that way.
- **Cost.** Those, and over 2,000 conflicts, need `POST /v1/rejected/resolve`; the import now warns of a remaining gap. No stored format changed.
- **Test.** `internal/importer`: TestEarlierExportEndsOnlyTheConflictsOfItsOwnReceipts.
