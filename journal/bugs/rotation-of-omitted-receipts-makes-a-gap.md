# The rotation of a file with only omitted receipts made a gap

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If a watched file has only receipts from before the correction window, an append, copy and truncation within a second is a gap, although nothing is lost.
- **Cause.** Omitted receipts leave no marker by which to recognize a copy.
- **Fix.** They now do, and show that a file is a copy.
- **Test.** `watch.TestRotationOfAJournalWithOnlyOmittedReceiptsMakesNoGap`.
