# POSLog: `SuspendFlag` was ignored

- **Found by** an independent tester (a model).
- **Symptom.** A suspended transaction counted, and again when it was resumed.
- **Cause.** The attribute was not read.
- **Fix.** It gives the status Suspended.
- **Cost.** None.
- **Test.** `importer.TestPOSLogSuspendFlagIsSkipped`
