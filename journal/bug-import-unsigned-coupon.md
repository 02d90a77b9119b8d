# Import: unsigned coupon

- **Found by** an independent tester (a model). A `coupon` row without a sign raised sales.
- **Cause.** It was read as a sale line.
- **Fix.** It is rejected, or negated under `discount_sign: positive`.
- **Cost.** None.
- **Test.** `internal/importer`: TestUnsignedCouponDoesNotRaiseSales.
