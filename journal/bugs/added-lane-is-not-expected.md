# A day stayed covered when it gained a lane

- **Found by** an independent tester (a model).
- **Symptom.** A lane was listed while the store was offline and never reported. Its days were exact with 60,000 of 80,000 cents.
- **Cause.** `CoveredDays` survived an edit.
- **Fix.** A day that gains a lane is uncovered. One that had direct sales before its first lane is marked as having another source.
- **Test.** `gateway.TestAddedLaneIsExpectedOnCoveredDays`, `gateway.TestLanesProveNoDayWithDirectSalesFromBeforeTheirListing`
