# POSLog: ignores return link in header

- **Found by** an independent tester (a model). A return whose link was in the header was booked on its own day.
- **Cause.** Only the retail part was searched.
- **Fix.** Returns and voids share one search.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestPOSLogReturnLinkInTheHeader.
