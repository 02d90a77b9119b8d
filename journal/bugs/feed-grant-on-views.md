# The manual's grants did not allow the manual's query

**Found by** an independent tester (a model).

**Symptom.** An analyst with `SELECT` on the views got "permission denied for table calendar".

**Cause.** Five documented dimensions were tables.

**Fix.** They are views in format 3, and the upgrade copies their grants. Changing the manual to grant all tables would have exposed the cursor and the internal ones.

**Tests.** `feed.TestGrantOnViewsCoversEveryDocumentedTable`.
