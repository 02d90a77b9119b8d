# An open day's comparison takes a withheld hour for an empty one (open)

An independent tester (a model) found it. An hour had 10 shoppers a week ago and has 9 today, who wait in the pool. The change was -20% with bounds of no width, for a true +16%.
The answer is `partial` and lists the store under `withholding`. At most `min_shoppers` - 1 shoppers of a store-day are missing, so it matters at small stores and early in the day.

- **Cause:** Bounds cover released cells only, and a comparison stops at the reserve's hour but not at a pooled one.
- **Considered, and not built:**
  - The gateway names its pooled hours, as it does the reserve's. That shows the hour of a single basket.
  - No upper bound for a side with an open day. It is sound, and applies to every such side, since any hour without a cell may be pooled.
    No fall of today would have a direction, even chain-wide, and *Falling* would be empty for each range with today in it.
  - Stopping before the first hour without a cell that usually has one. A store with a borderline first hour would drop out of today's comparison on many ordinary days.
  - Pairing only the hours in which today has a cell. This is the best candidate: it is sound for pooled hours and discloses nothing.
    It changes the pairing rules, so during a rolling upgrade every comparison of today would get 503.
- **Test:** `TestBoundsOfAnOpenDayContainItsWithheldHour` is expected to fail.
