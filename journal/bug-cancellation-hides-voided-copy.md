# An earlier cancellation hid the voided copy of a recorded sale

- **Found by** an independent tester (a model).
- **Symptom.** A later POSLog export had the sale as `Voided`, after a cancellation with its number. The sale still counted, without a conflict.
- **Cause.** Both have no items, so the voided copy was dropped as a duplicate of the cancellation.
- **Fix.** A cancellation is no copy of a later transaction.
- **Also.** A `Voided` copy with only `BeginDateTime` passed for an earlier cancellation, and is now compared
  (`TestVoidedCopyWithoutAnEndTimeIsCompared`). A conflict in a file without items also made today a gap
  (`TestPOSLogCancellationDoesNotHideAVoidedCopy`).
- **Cost.** A sale that reuses the number of a `Voided` transaction without an end time is rejected.
- **Test.** `importer.TestEarlierCancellationDoesNotHideAVoidedCopy`
