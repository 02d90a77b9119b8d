# After a raised retention, replicas gave different comparisons

An independent tester (a model) found it. Retention was lowered and raised again while one aggregator was down. Its change for today was +136,574, and the others' +14,871, at equal versions.

- **Cause:** Whether an open day is cut by hour followed the current setting, and then the hours that each replica happened to hold.
- **Fix:** Raising the setting records the first day that the shorter one cannot have expired, and no comparison uses earlier hours.
  The lowest retention ever, which the catalog already had, was rejected: after one mistaken edit, today would never again be compared with last week.
- **Cost:** Catalog format 5 after a raise. A replica that still has those hours no longer compares them. A raise that an earlier release applied is not known.
- **Test:** `TestComparisonAfterARaisedRetentionIsTheSameWithAndWithoutExpiry`
