# POSLog: a weight replaced the count

- **Found by** an independent tester (a model).
- **Symptom.** 6 items with a weight counted as 1 unit.
- **Cause.** The last `Quantity` was kept.
- **Fix.** The count is preferred, and two differing counts are rejected.
- **Cost.** None.
- **Test.** `importer.TestPOSLogItemWithACountAndAWeight`
- **Second tester.** A volume was taken for a second count (`TestPOSLogItemWithACountAndAVolume`). A receipt that was recorded with 1 unit [conflicted](bug-import-conflicts-with-earlier-reading.md) when it was imported again.
