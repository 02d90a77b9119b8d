# A void before a new disk's first connection leaves its sale's day exact (open)

An independent tester (a model) found it. The void has lines and gets 200. Its refund counts on no day until a replay, and only the days of the replacement are gaps.

- **Cause:** The quarantine holds the void. `listAwaitedDays` covers only rejected voids, and `listUnlinkedCaveats` only returns.
- **Test:** `gateway.TestVoidBeforeTheFirstConnectionFlagsTheDayOfItsSale` is expected to fail.
