# An imported receipt made the gateway reject a watched one

**Found by** an independent tester (a model), before the release of the comparison across id origins.

**Symptom.** One lane was imported and another watched, both without seconds. Four receipts with equal minutes and amounts were rejected: 46,040 of 47,440 cents, with a gap.

**Cause.** The gateway took a watcher's ids for a till's, which prove nothing beside derived ones.

**Fix.** A watcher's CSV and POSLog lines have `derived_id`. The gateway then drops each candidate whose id has another lane, date or number. The same receipt under another `receipt_scope` is still compared.

**Not chosen.** Marking these lines as imported in the log; they later got [a mark of their own](../decisions/derived-ids.md). In a store with watched and posting lanes, a till's backlog would be compared with the watched receipts, and each void of an unknown id would flag a correction window.

**Test.** `importer.TestWatchedReceiptDiffersFromAnImportedOneByItsID`.
