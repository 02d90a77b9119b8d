# An export without seconds repeats watched receipts of one price

**Found by** an independent tester (a model), before the release.

**Symptom.** A relay watched receipts of one price. An import of them under another lane and other numbers, without seconds, counted them again. The day is unverified, or its totals refuse the import.

**Cause.** The importer compares, and the gateway lists no shoppers to it. Without them, a second lane that sells that price in the same minutes gives the same rows.

**Open.** The gateway could compare an imported line's shopper with watched records, as it does in the other order. That needs an index of them, and was not tried.

**Test.** `importer.TestExportWithoutSecondsRepeatsWatchedReceiptsOfOnePrice` is marked.
