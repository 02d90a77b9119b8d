# Import: reports shopper id

- **Found by** an independent tester (a model). A row that had lost a field put its loyalty number in the id of its
  rejection.
- **Cause.** The id was built from shifted fields.
- **Fix.** An invalid row of the wrong width is reported without any field but its time.
- **Cost.** Such a row also rejects its neighbors within two minutes.
- **Test.** `internal/importer`: TestShiftedRowIsReportedWithoutItsShopper.
