# Coverage by cohort

**Problem.** At 24,000 stores, a page spent about 2.5 ms of CPU on flags, coverage and versions, half of its whole budget. `BenchmarkPage -stores 24000 -days 30` showed where: each panel, range and
offset asked again which stores had traded before their recording began, store by store. A comparison with a year that precedes the history makes that every store.

All figures are CPU profiles from a loaded machine, one run each, in ms a page. Differences under a third are noise.

| Change | Part | Before | After |
|---|---|---|---|
| A shard's status lists the stores of each unreceived range once. A row asks only its own shards. | Flags of rows | 1.76 | 0.50 |
| One store stands for all with its first day and schedule. A nearly full set is converted to codes by its exceptions. | Gaps before recording | 0.32 | 0.17 |
| The whole chain's versions need no position | Versions | 0.21 | 0.10 |

**What failed.**
- The first lookup by store used a map and a binary search for the shard. With 24,000 rows to order, that took 1.07 ms, most of the gain.
- "Once for each snapshot" is nearly "once for each page" in a drain, where most shards change between two pages. Listing the unreceived ranges store by store then took 0.9 of 62 CPU seconds.
  It now starts from the cohorts, and successive statuses share the cohorts of first days, which a release does not change.

**Not built.** A cache of whole coverage by statuses would miss throughout a drain, which sets the p99. Shards of consecutive codes would make each conversion a copy, but stored chains keep their codes.
