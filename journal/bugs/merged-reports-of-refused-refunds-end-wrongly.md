# The merged reports of over 2,000 refused refunds end too early or too late (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** With returns of two days, importing only the later one makes the sales' day exact without the other's return. With voids, a corrected import whose totals lack `transaction_count` leaves the sales' day a gap.
- **Cause.** Past `maxReportCount`, `buildDayReports` [merges the links](refused-days-forgot-a-refund.md) of a day into one report, which names only the last day that refunds it, and no receipt.
- **Not fixed.** No change was tried. One report for each pair of days can exceed the gateway's bounded list in an import of a year. Amounts do not show a void.
- **Test,** expected to fail. `importer.TestManyRefusedReturnsFlagTheirSalesDayInAnyOrderOfImports`, `importer.TestAmountsEndTheReportsOfManyRefusedVoids`.
