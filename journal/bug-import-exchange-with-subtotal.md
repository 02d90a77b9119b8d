# Import: exchange with subtotal

- **Found by** an independent tester (a model). With `columns.subtotal`, an exchange had half its net sales.
- **Cause.** Sale and return rows were summed with the till's signs, and the difference was prorated over both sides.
- **Fix.** Rows get the signs of their effects first. An exchange must sum to its subtotal.
- **Cost.** An exchange whose discount has no row is rejected.
- **Test.** `internal/importer`: TestSubtotalOfAReceiptWithReturns.
