# Import: shopify refunded amount

- **Found by** an independent tester (a model). A `paid` order with a refund counted in full, and a `refunded` one with
  a partial refund as refunded in full.
- **Cause.** No key read `Refunded Amount`.
- **Fix.** `columns.refunded` must agree with the type. It has a default, so that copies of the earlier mapping are
  right too.
- **Cost.** Such orders are rejected.
- **Test.** `internal/importer`: TestShopifyRefundedAmountMustAgreeWithTheStatus.
