# Import: a discount's negative quantity moves it to the refund

- **Found by** an independent tester (a model). An exchange's totals changed between releases, with exit status 0.
- **Cause.** An earlier fix multiplied the price by the quantity, whose sign has two readings there.
- **Fix.** The exchange is rejected unless the file's plain sales confirm `discount_sign`.
- **Cost.** That rejection. No stored format changed.
- **Test.** `internal/importer`: TestNegativeDiscountQuantityOfAnExchangeNeedsEvidence.
