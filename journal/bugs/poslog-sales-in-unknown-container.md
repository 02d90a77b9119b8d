# POSLog sales in an unknown element were skipped as control transactions

**Found by** an independent tester (a model).

**Symptom.** Half of a file's transactions were a `ForecourtTransaction` with a `FuelSale`. The day was exact with 20,000 of 40,000 cents.

**Cause.** Whatever had no known item in a direct `LineItem` was a control transaction.

**Fix.** A nonzero `ExtendedAmount` or `Total` at any depth rejects it, unless its container is a control transaction or `types` ignores it.

**Tests.** `importer.TestPOSLogAmountInAnUnknownElementIsRejected`.
