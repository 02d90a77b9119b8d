# A clearing that had ended applied again after a restore

- **Found by** an independent tester (a model).
- **Symptom.** Days with 366,187 acked cents were `complete` with 0.
- **Cause.** A clearing was matched by version alone, and the restore brought that version back.
- **Fix.** The store is unavailable, and accepting the loss deletes its earlier clearings. See [the restore of versions](bug-versions-fall-after-restore.md).
- **Cost.** None.
- **Test.** `cases.TestAcceptedLossIsAGapOverTheWholeHistory`
