# Import: discount ignores quantity

- **Found by** an independent tester (a model). Under `unit_price`, a discount row of 3 x -1.00 counted as 1.00.
- **Cause.** A discount's quantity was never read.
- **Fix.** It is read beside a unit price.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestDiscountPriceIsMultipliedByItsQuantity.
