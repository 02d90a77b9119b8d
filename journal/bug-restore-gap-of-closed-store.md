# A restore gave a closed store no gap

- **Found by** an independent tester (a model).
- **Symptom.** Late sales that were acked after the backup were missing from a complete, exact answer.
- **Cause.** The restore assumed that a closed store has no later version.
- **Fix.** Only a revocation before the backup proves that. See [the restore of versions](bug-versions-fall-after-restore.md).
- **Cost.** None.
- **Test.** `cases.TestRestoredStoreWithPastClosedDateIsUnavailable`
