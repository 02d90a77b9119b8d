# A comparison with a distant date ran an aggregator out of memory

**Found by** an independent tester (a model).

**Symptom.** A batch of 2 kB, with 32 offsets near 20,000 days at 1,200 stores, ended a node with 1 GiB.

**Cause.** A comparison has bitmaps for each day, shard and offset, and the request kept them all outside the budget.

**Fix.** `buildComparison` reserves exactly what it builds. An estimate by the caller was rejected: it would count the presets' shared bitmaps, and move ordinary pages out of the memory that is kept for small requests. The test's first version failed on 27 MB of garbage from the calendar's cache, which is bounded, so it now warms that first.

**Tests.** `query.TestDistantComparisonIsRefusedBeforeItsBitmapsAreBuilt`.
