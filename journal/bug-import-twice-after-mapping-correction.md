# Import: twice after mapping correction

- **Found by** an independent tester (a model). After a correction of `time_zone` or `date_order`, a file counted twice.
- **Cause.** Only the current time and the time without any zone were searched.
- **Fix.** `similar.go` searches each shift of a multiple of 15 minutes up to 19 hours, under each date order, and
  rejects the receipts if one shift fits most of a lane's day or three successive distinct amounts. I did not build
  rejection on one receipt: by estimate, a cafe with daily numbers and five prices would get several false conflicts a
  day.
- **Cost.** The importer lists two more days from the gateway. An overlap of one or two receipts under a changed zone is
  still missed.
- **Test.** `internal/importer`: TestCorrectedTimeZoneGivesConflicts,
  TestCorrectedDateOrderUnderATimeZoneGivesConflicts.
