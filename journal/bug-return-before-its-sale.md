# Gateway: return before its sale

- **Found by** an independent tester (a model). A return that arrived before its sale stayed on its own day.
- **Cause.** A return was linked only at its arrival.
- **Fix.** Each commit updates the links of the receipts that it touches, with an undo and a copy of the return.
- **Cost.** If the return was released, its reversal leaves in the day cell. Two flags in the log.
- **Test.** `internal/gateway`: TestReturnBeforeItsSaleIsLinked, TestTotalsDoNotDependOnOrderBatchingOrCatalogEdits.
