# `feed --once` ignored `--timeout` while a table was locked

**Found by** an independent tester (a model).

**Symptom.** With `--timeout 3s`, the feed was silent and running after 40 s.

**Cause.** Transactions had a fixed limit of 10 minutes, and `--timeout` was checked only after an error.

**Fix.** Under `--once`, a transaction's limit is `--timeout`. One deadline for both destinations was rejected, since a long Parquet compaction is progress.

**Tests.** `feed.TestOnceEndsAtItsTimeoutWhileATableIsLocked`.
