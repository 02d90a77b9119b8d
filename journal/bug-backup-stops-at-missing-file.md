# One missing file failed every later backup

- **Found by** an independent tester (a model).
- **Symptom.** Three runs exited with 1.
- **Cause.** The hard link failed before the scrub could drop the day.
- **Fix.** A missing segment is left to the scrub, like a damaged one.
- **Cost.** None.
- **Test.** `cases.TestBackupFetchesAMissingSegmentAgain`
