# Import: rejected void makes no gap

- **Found by** an independent tester (a model). A void that named no recorded receipt left its sale on an exact day.
- **Cause.** The gateway lists no gap for it, and an empty `original_lane` was accepted.
- **Fix.** The importer reports its day and its original's, until the original arrives. The void of a sale that is never
  exported needs `POST /v1/rejected/resolve`.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestVoidWithoutItsOriginalMakesAGap.
