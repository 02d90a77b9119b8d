# Import: unknown flag cancels receipt

- **Found by** an independent tester (a model). `Nein` in `columns.cancelled` refunded the receipt.
- **Cause.** Any text that was no flag was taken for a time.
- **Fix.** It must be a date or time.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestUnknownTextDoesNotCancelAReceipt.
