# Import: the coupon row of a void became a sale

- **Found by** an independent tester (a model).
- **Symptom.** Each void with a coupon row also recorded a basket of -1.00.
- **Cause.** A rule replaced the type `void`.
- **Fix.** A rule can only leave out such a row. A void with only coupons beside it is rejected.
- **Cost.** None.
- **Test.** `importer.TestCouponRowOfAVoidIsNoSale`
