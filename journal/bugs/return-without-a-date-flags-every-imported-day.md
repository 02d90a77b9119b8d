# One return made every imported day unverified

**Found by** an independent tester (a model), before the release.

**Symptom.** After a recovery from CSV, a till returned `T202502090001`. Every recovered day became unverified for good, where the manual said two.

**Cause.** Only a date between hyphens narrowed the sale's days.

**Failed fix.** The only `YYYYMMDD` of the window anywhere in the id narrowed them too. That [flagged wrong days](year-and-number-read-as-a-date.md), and was removed. The recovery page states the rule.

**Open.** An id without a date between hyphens still flags each imported day of the window. The return names no day, and a shopper or an amount does not prove which sale it means. A clearing changes only gaps, and would gain nothing: these days are already complete, and cleared days are never exact.

**Tests.** `gateway.TestDateWithinAnUnknownIDNarrowsTheFlaggedDays` and `gateway.TestReturnOfAnUndatedIDFlagsOnlyItsSalesDay` are marked.
