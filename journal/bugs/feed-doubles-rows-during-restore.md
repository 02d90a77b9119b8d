# A running feed doubled store-days during a restore of its database

**Found by** an independent tester (a model).

**Symptom.** `psql` restored a dump made with `--clean`. The feed resumed once `storesum_feed` had its row, and a day had 120,000 cents in place of 80,000, for good.

**Cause.** The feed took one table for the whole schema. A day without its row in `storesum_parts` counted as new, and the unique index that would have refused it is built last.

**Fix.** Each transaction verifies every unique index, and that each row to replace exists. A second path showed while reading: a feed that finds an emptied schema creates tables, into which the restore then copies. New tables therefore refuse the ids of earlier ones. [The decision](../decisions/feed-recovery.md) has the options.

**Tests.** `feed.TestNoPageIsAppliedDuringARestore`, `feed.TestRunningFeedAppliesNoPageToIncompleteTables`, `feed.TestRestoreCannotAddRowsToTablesThatTheFeedHasCreated`.
