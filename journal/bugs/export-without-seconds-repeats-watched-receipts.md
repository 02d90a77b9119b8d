# An export without seconds repeated watched receipts of one price

**Found by** an independent tester (a model), before the release.

**Symptom.** A relay watched receipts of one price. An import of them under another lane and other numbers, without seconds, counted them again. The day is unverified, or its totals refuse the import.

**Cause.** The importer compares, and the gateway lists no shoppers to it. Without them, a second lane that sells that price in the same minutes gives the same rows.

**Fix.** The gateway compares an imported line with the watched records of its minute, as it does in the other order. The same shopper and lines make it a duplicate under the same number, and a `conflict` under another.

**Cost.** An import scans each day with watched records once. A shopper's second, equal purchase within a minute is a `conflict` if only the first was watched. Anonymous receipts of one price still count again, on an unverified day.

**Test.** `importer.TestExportWithoutSecondsRepeatsWatchedReceiptsOfOnePrice`.
