# The feed loaded nothing under a publication of all tables

**Found by** an independent tester (a model).

**Symptom.** Each page failed with SQLSTATE 55000: `storesum_feed` had no replica identity.

**Cause.** Four tables that get `UPDATE` or `DELETE` had no primary key.

**Fix.** Format 3 gives them one. `REPLICA IDENTITY FULL` would log the whole old cursor at each page, and would not show when a restore has loaded the table.

**Tests.** `feed.TestPagesAreAppliedUnderAPublicationOfAllTables`, `feed.TestReleasedTablesAreUpgradedWithTheirRowsAndGrants`.
