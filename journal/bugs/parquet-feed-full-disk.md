# The Parquet feed never recovered from a disk that its expired files filled

**Found by** an independent tester (a model).

**Symptom.** Each retry and restart failed with ENOSPC, beside 344,064 bytes of files past their retention.

**Cause.** Only a successful commit deleted files.

**Fix.** Each retry deletes them first. It keeps those that `views.sql` names, since a crash can leave that one commit behind the manifest.

**Tests.** `feed.TestExpiredFilesAreDeletedWithoutACommit`.
