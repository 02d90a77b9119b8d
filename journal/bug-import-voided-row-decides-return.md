# Import: voided row decides return

- **Found by** an independent tester (a model). A voided row made its sale a refund.
- **Cause.** Returns were marked before flagged rows were dropped.
- **Fix.** They are dropped first.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestVoidedRowDoesNotMakeAReturn.
