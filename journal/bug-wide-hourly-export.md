# An hourly export cost what its range cost

- **Found by** an independent tester (a model).
- **Symptom.** An export by hour from 1970 to 2149, with no rows, blocked all exports for over a minute and took 833
  MiB. Now under 1 s and 61 MiB.
- **Cause.** To find each row's days, it listed every hour of the range for every store.
- **Fix.** It lists only the hours of the days near the result's own labels.
- **Cost.** None.
- **Test.** `export.TestHourlyExportCostsWhatItsRowsCost`
