# Gateway: two voids depend on order

- **Found by** an independent tester (a model). Net sales depended on the order of two voids of one sale.
- **Cause.** The first void to arrive decided which returns were subtracted.
- **Fix.** The earliest void decides. A void is saved without its effect, which a derived record carries.
- **Cost.** One more log record a void.
- **Test.** `internal/gateway`: TestEarliestVoidDecides, TestTotalsDoNotDependOnOrderBatchingOrCatalogEdits.
