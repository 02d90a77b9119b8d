# Import: reversed coupon keeps sign

- **Found by** an independent tester (a model). A coupon that was reversed as -1 x -2.00 counted twice.
- **Cause.** Two negative factors always gave a negative amount, for tills that negate both on a return.
- **Fix.** The amount is positive if the row's type or the receipt's other rows show a reversal. A rule for the whole
  file was dropped: a till can write its voids and its returns differently.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestNegatedQuantityReversesACoupon.
