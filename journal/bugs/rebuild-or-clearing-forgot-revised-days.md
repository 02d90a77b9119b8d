# A rebuild or a clearing forgot the days that an import had revised

- **Found by** an independent tester (a model), by reading.
- **Symptom.** The day of a sale became exact although the import of its refund was unproven.
- **Cause.** A rebuild kept the control totals but not the state of imports. A clearing discards the totals, which looked like agreement.
- **Fix.** A rebuild keeps the revised days and the asserted totals. A cleared day keeps its revised days until it is verified.
- **Rejected or failed.** My first two tests passed without the fix, since without `tills_retry` an imported day has another mark.
- **Test.** `importer.TestClearedMismatchKeepsTheDaysOfItsRefundsUnverified`, `gateway.TestRebuildKeepsTheStateOfImports`
