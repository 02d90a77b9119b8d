# Import: the second of two equal reversals or coupons was dropped

- **Found by** an independent tester (a model).
- **Symptom.** With `columns.line`, two reversals of one unit counted as one, and so did two coupons on line 0.
- **Cause.** A reversal's number, and one that no item has, were taken to identify one row.
- **Fix.** Only an item's number does.
- **Cost.** A partly repeated receipt with such a row is rejected.
- **Test.** `importer.TestEqualReversalsAndCouponsAreNoCopies`
