# POSLog: documents counted as sales

- **Found by** an independent tester (a model). Dispatch dockets, and refunds with `Sale` lines, counted as sales. So
  did overrings, reprints and held lines, and an extension element replaced the standard's amount.
- **Cause.** These attributes, and namespaces, were not read.
- **Fix.** Each is rejected until `types` maps it. An extension after its standard namesake is skipped.
- **Cost.** A till with its own `TypeCode` or `Action` values needs `types`.
- **Test.** `internal/importer`: TestPOSLogDocumentsThatAreNoPlainSales, TestPOSLogReturnTypeWithSaleLines,
  TestPOSLogExtensionDoesNotOverrideAnElement.
