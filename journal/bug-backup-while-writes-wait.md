# `backup` failed while writes waited

- **Found by** an independent tester (a model).
- **Symptom.** Queries succeeded, and the backup failed after `--wait`.
- **Cause.** A replica read its newest durable state, and dropped it unless that was visible.
- **Fix.** It reads the visible state.
- **Cost.** None.
- **Test.** `cases.TestBackupSucceedsWhileWritesWait`
