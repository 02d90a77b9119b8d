# A store's move to another region changed its past closures

An independent tester (a model) found it. A store with a till outage moved into a region that had closed for a blizzard on that day, and its gap became a complete, exact zero.

- **Cause:** The compiler resolved a closure's `regions` by each store's current region, also for past days.
- **Fix:** The catalog records a store's former regions. A past day is closed only if each region that the store may have had was closed. Anything else is a gap, which the closure's `stores` ends.
  The previous catalog alone is not enough, since the next edit cannot tell a moved store from a closure that was added late.
- **What failed:** My first fix gave past days the former region's closures. Another tester showed that the correction of a mistyped region then kept the wrong ones, and that a renamed region lost all of its own.
  My second took every deleted region for a renamed one, and a third tester showed that a merge then hid outages again.
  Refusing the change was rejected: a reorganisation would have had to rewrite each past regional holiday as a list of stores.
- **Cost:** Catalog format 5, only after such a change in a chain with regional closures. A corrected store must be added to its true region's past closures. A change that an earlier release applied is not known.
- **Test:** `TestChangeOfRegionKeepsOnlyThePastClosuresOfBothRegions`
