# A replacement gateway that crashed adopted an older backup

- **Found by** an independent tester (a model). It deleted the only copy of three acked days.
- **Cause.** Only the acked version, which is saved with the next one, showed that its cells descend from the backup's.
- **Fix.** The checkpoint saves the adopted version.
- **Cost.** One checkpoint field.
- **Test.** `gateway.TestAdoptedHistorySurvivesACrashAndACentralRestore`
