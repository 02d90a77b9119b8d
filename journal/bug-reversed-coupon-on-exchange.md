# The rest of the file decided how a negative coupon on an exchange was read

- **Found by** an independent tester (a model).
- **Symptom.** Under `discount_sign: positive`, the reversal of an unsigned coupon reduced the sale unless a plain sale had a coupon.
- **Cause.** Without evidence of the sign, only a positive coupon was rejected, although a negative one has two readings too.
- **Fix.** Both are rejected.
- **Cost.** Such an exchange needs a file that has a plain sale with a coupon.
- **Test.** `importer.TestCouponOfAnExchangeIsNegatedOnlyWithEvidence`
