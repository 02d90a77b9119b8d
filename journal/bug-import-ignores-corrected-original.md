# Import: a copy with a corrected original was a duplicate

- **Found by** an independent reviewer (a model).
- **Symptom.** After `original_receipt` was corrected, the import exited with 0. The refund or void stayed with the wrong sale, and both sales' days were exact.
- **Cause.** Copies were compared by number, time, amount and units. The gateway listed no links.
- **Fix.** The listing has `original_id`. A copy that names an original which the recorded receipt does not is a conflict, and the days of
  both originals are gaps. A copy without a link stays a duplicate, and so does a link under another `receipt_scope`.
- **Cost.** Returns that were recorded without links conflict once a mapping or a release reads their links. A gateway of an earlier release lists none, so there the copy is a duplicate as before.
- **Test.** `importer.TestCopyWithAnotherOriginalIsAConflict`. `TestImportsOfAKnownLedger` had missed it; it now edits and compares links too.
