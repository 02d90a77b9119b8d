# Returns of 0 had no note while returns waited for their batch

- **Found by** an independent tester (a model). A readable CSV had `Returns` 0.00 and "All received", while the store withheld 1,900.00 of that day's returns.
- **Cause.** Neither the readable exports nor the dashboard read `pending_return_store_count`.
- **Fix.** An exported row with sales and no returns by sale date gets a note, as does the dashboard's banner for a measure with returns.
- **Cost.** The count names no store or sale day, so the note can appear beside a true zero. For that reason the figure is not blanked.
- **Test.** `export.TestZeroReturnsHaveANoteWhileReturnsArePending`, `analyst.TestDashboardNamesPendingReturns`
