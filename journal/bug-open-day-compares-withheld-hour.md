# An open day's comparison takes a withheld hour for an empty one (fixed later)

An independent tester (a model) found it. An hour had 10 shoppers a week ago and has 9 today, who wait in the pool. The change was -20% with bounds of no width, for a true +16%.
The answer is `partial` and lists the store under `withholding`. At most `min_shoppers` - 1 shoppers of a store-day are missing, so it matters at small stores and early in the day.

- **Cause:** Bounds cover released cells only, and a comparison stops at the reserve's hour but not at a pooled one.
- **Considered, and not built:**
  - The gateway names its pooled hours, as it does the reserve's. That shows the hour of a single basket.
  - No upper bound for a side with an open day. It is sound, and applies to every such side, since any hour without a cell may be pooled.
    No fall of today would have a direction, even chain-wide, and *Falling* would be empty for each range with today in it.
  - Stopping before the first hour without a cell that usually has one. A store with a borderline first hour would drop out of today's comparison on many ordinary days.
- **Test:** `TestBoundsOfAnOpenDayContainItsWithheldHour` is expected to fail.
- **Later.** The marked test passes: a side with an open day has [no bounds](bounds-of-unknown-amounts.md).

## A fix that was built and rejected

It left an hour out of both sides if either day had no cell in it and had withheld sales or a day cell. That selects hours by their sales: it also removes
each hour that fell from many shoppers to a few, or rose from a few to many. The bug omits a few shoppers, while the fix's error had no limit.

These are the total changes from 08:00 to 13:00 on real processes, with bounds where they have a width. Every basket is 5.00.

| Shoppers an hour | Tills | Commit 2bed0dd | With the fix |
|---|---|---|---|
| 20, but one hour has 9 against 10 | -1.1% | -11.1% | 0.0% |
| 200, but two hours have 3 today | -39.4% | -40.0% | 0.0% |
| 200, but four hours have 6 today | -77.6% | -80.0% to -77.6% | 0.0% to +12.0% |
| 200, but two hours had 3 a week ago | +65.0% | +65.0% to +150.0% | -34.0% to 0.0% |

- Each new figure is right for the remaining hours, which `compared_count` counts. But for the second row the dashboard showed
  "Sales 3,000.00, A week earlier 3,000.00, Total change 0.0%", with no sign that hours were left out.
- The bug's test still failed, with an upper bound of 0 for a true 4000.
- With two of four aggregators upgraded from 2bed0dd, the four gave four different chain totals for the same versions. Raising `pairing_version` lets every comparison of today
  get 503 during an upgrade, and cannot change what an earlier aggregator answers from its own shards.

**Wrong guess:** that the rule was sound because the references of the sums, the queries and the fault checker agreed with it. They had been given the same rule, and the bug's test
had been replaced by one of that rule. Check another attempt against the tills' figures for all four rows. It should widen the bounds and keep the hours.
