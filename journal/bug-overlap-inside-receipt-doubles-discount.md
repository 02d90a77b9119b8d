# An overlap that started inside a receipt doubled its discount

- **Found by** an independent tester (a model).
- **Symptom.** With `columns.line`, a headerless overlap that began between an item and its discount counted the discount twice.
- **Cause.** A discount row was taken to have as many copies as its item. This was a fault of the fix for equal coupons.
- **Fix.** Equal rows with a repeated item of any receipt between them reject their receipt.
- **Cost.** Such a receipt needs a corrected file.
- **Also.** A second tester showed the converse: a repeated item before two equal discounts dropped one. A row is now a copy
  only if a repeated item precedes that copy and, for a row without a number, all items repeat
  (`TestOverlapBesideEqualDiscountsDropsNeither`).
- **Open.** An overlap of only discount or coupon rows equals an item with two equal discounts, so it counts twice
  (`TestOverlapOfOnlyADiscountRowCountsOnce`, expected to fail). Rejecting it would reject every item with two equal coupons.
- **Test.** `importer.TestOverlapInsideAReceiptDoesNotDoubleItsDiscount`
