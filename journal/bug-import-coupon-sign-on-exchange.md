# Import: inverts a signed coupon on an exchange

- **Found by** an independent tester (a model). Under `discount_sign: positive`, a negative coupon on an exchange moved 10.00 from refunds to sales.
- **Cause.** An earlier fix negated coupons unless a plain sale contradicted it.
- **Fix.** They are negated only if a plain sale has a positive one.
- **Cost.** Without that evidence, an exchange with a positive coupon is rejected. No stored format changed.
- **Test.** `internal/importer`: TestCouponOfAnExchangeIsNegatedOnlyWithEvidence.
