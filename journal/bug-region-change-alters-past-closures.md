# A store's move to another region changed its past closures

An independent tester (a model) found it. A store with a till outage moved into a region that had closed for a blizzard on that day, and its gap became a complete, exact zero.

- **Cause:** The compiler resolved a closure's `regions` by each store's current region, also for past days.
- **Fix:** The catalog records a store's former regions, and each day uses the region that the store had. Refusing such a move was rejected: a reorganisation would have had to rewrite each past regional holiday as a list of stores.
  The previous catalog alone is not enough, since the next edit cannot tell a moved store from a closure that was added late.
- **Cost:** Catalog format 5, only after a move in a chain with regional closures. A move that an earlier release applied is not known.
- **Test:** `TestRegionalClosuresFollowTheRegionOfTheirDays`
