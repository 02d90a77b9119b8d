# Gateway: overflow rejection reveals baskets

- **Found by** an independent tester (a model). The overflow rejection gave a remote caller the total of each withheld
  basket.
- **Cause.** It quoted a limit that followed the store's running total.
- **Fix.** The limit is not quoted. It is constant until 99.6% of the budget is used, and a power of two afterwards.
- **Cost.** None.
- **Test.** `internal/gateway`: TestOverflowRejectionDoesNotDependOnWithheldSales.
