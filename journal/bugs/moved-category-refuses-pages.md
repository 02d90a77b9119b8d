# Moving a category made a busy node refuse pages

**Found by** an independent tester (a model).

**Symptom.** With 2,400 stores and 100 days at 2,500 queries a second on two cores, moving one category refused 2,714 requests in 15 s, against none before.

**Cause.** A move changes the sums of two departments, so the node discarded its group sums and its preparation, and rebuilt the group at the normal priority.

**Fix.** Both now outlive a move. The group's encoded sums are read as a base is: the stored department, plus and minus the moved products. Its later changes were logged under either department, so a read sums the department's products instead. The preparation never had a department's column.

| Step | Refusals |
|---|---|
| Before | 2,714 |
| The group survives, and is rebuilt at a low priority | 897 |
| The preparation survives too | 499 |
| No rebuild, unless a cohort lacks products | 233, and 96 in a second run |

These are single runs on a shared machine. In the last one, every refusal came while `cluster apply` ran, and the node's CPU time afterward was the same as before.
The cause of that burst is not known. A rename has none. A start still builds the group anew. A change of a store's hours [no longer does](changed-hours-discard-sums.md).

**Tests.** `sums.TestGroupFollowsMovedProducts`, `query.TestGroupsOutliveMovedCategories`.
