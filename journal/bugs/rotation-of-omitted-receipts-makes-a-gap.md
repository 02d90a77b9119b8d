# The rotation of a file with only omitted receipts makes a gap (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If a watched file has only receipts from before the correction window, an append, copy and truncation within a second is a gap, although nothing is lost.
- **Cause.** Omitted receipts leave no marker by which to recognize a copy.
- **Test.** `watch.TestRotationOfAJournalWithOnlyOmittedReceiptsMakesNoGap`, expected to fail.
