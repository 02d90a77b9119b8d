# An overlap that started inside a receipt doubled its discount

- **Found by** an independent tester (a model).
- **Symptom.** With `columns.line`, a headerless overlap that began between an item and its discount counted the discount twice.
  A second tester showed the converse: a repeated item before two equal discounts dropped one.
- **Cause.** A discount row was taken to have as many copies as its item. This was a fault of the fix for equal coupons.
- **Failed attempt.** Counting the repeated items between equal rows fixed both, but not an overlap of only discount rows, and was hard to verify.
- **Fix.** A row without a number of its own is a copy only if its whole receipt repeats. In any other overlap it rejects the receipt.
  Equal ones with no item between them do too, unless the file or `writes_equal_rows` shows that the till writes them; for such a
  till see `bug-import-counts-receipts-twice.md`.
- **Cost.** Such a receipt needs separate files, and a file with only one or two pairs of equal coupons needs the key.
- **Test.** `internal/importer`: TestOverlapInsideAReceiptDoesNotDoubleItsDiscount, TestOverlapOfOnlyADiscountRowIsRejected,
  TestNumberedOverlapCountsOnceOrIsRejected.
