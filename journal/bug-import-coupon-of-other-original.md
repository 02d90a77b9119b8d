# Import: a reversed coupon reduced the refund of another sale

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** On a return of two sales, it was taken from the largest item.
- **Cause.** Only the category was compared.
- **Fix.** The original is compared too.
- **Cost.** None.
- **Test.** `importer.TestReversedCouponReducesTheRefundOfItsOwnOriginal`
