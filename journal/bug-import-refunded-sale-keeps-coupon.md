# Import: a refunded sale refunded more than was paid

- **Found by** an independent tester (a model).
- **Symptom.** A `sale_and_return` of 5.00 with a coupon of 1.00 refunded 5.00.
- **Cause.** Only `columns.cancelled` put coupons into the refund.
- **Fix.** Any refunded sale does. A coupon beside both refunded and other items rejects the receipt.
- **Cost.** That rejection.
- **Test.** `importer.TestRefundedSaleReturnsItsCoupon`
