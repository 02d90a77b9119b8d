# A backup after a restore did not say which stores were still old

**Found by** an independent tester (a model), whose checker saw a backup's version below an earlier answer.

**Symptom.** A store had not reconnected since a restore. The next backup held its restored version, exited with 0 and said nothing, although the manual promised every acked version.

**Cause.** No aggregator has anything newer. The backup already saved the store's promise, so a restore from it answers nothing wrong. But an operator could retire the gateway in the belief that its data was backed up.

**Fix.** The command names those stores, and says to back up again once they have synced.

**Rejected.** Writing no backup leaves every other store without one while a single store is offline. Exit status 1 means that the backup has more than the aggregators, and asks for a restore. It would also fail the backup that the manual requires after each restore, in any chain with an offline store.

**Test.** `cases.TestBackupNamesTheStoresThatHaveNotReconnected`.
