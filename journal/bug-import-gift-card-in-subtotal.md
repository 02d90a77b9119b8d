# Import: gift card in subtotal

- **Found by** an independent tester (a model). Without `columns.total`, a gift card counted as sales if the discount
  was larger.
- **Cause.** A subtotal up to the items' sum was assumed to exclude it.
- **Fix.** The discount rows decide, or the receipt is rejected.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestGiftCardInTheSubtotalIsNoSale.
