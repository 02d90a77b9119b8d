# An earlier cancellation hid the voided copy of a recorded sale

- **Found by** an independent tester (a model).
- **Symptom.** A later POSLog export had the sale as `Voided`, after a cancellation with its number. The sale still counted, without a conflict.
- **Cause.** Both have no items, so the voided copy was dropped as a duplicate of the cancellation.
- **Fix.** A cancellation is no copy of a later transaction.
- **Cost.** None.
- **Test.** `importer.TestEarlierCancellationDoesNotHideAVoidedCopy`
