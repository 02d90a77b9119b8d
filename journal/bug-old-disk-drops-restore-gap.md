# A replica on an old disk dropped a restore's gap

- **Found by** an independent tester (a model).
- **Symptom.** At one version, one node answered exact and two `partial`.
- **Cause.** The gap was an edit of the summary with no new head, so anti-entropy did not see it.
- **Fix.** The mark is the promise, which every ready replica has. See [the restore of versions](bug-versions-fall-after-restore.md).
- **Cost.** None.
- **Test.** `cases.TestReplicaOnDiskFromBeforeARestoreAnswersNoOlderVersion`
