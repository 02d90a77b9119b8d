# Takeovers post timely sales late

No sale was lost or doubled, and both days were listed as `posted_late`.

- **Found by** `storesum bench store-failover`. [An earlier study](../decisions/takeover-flags.md#late-postings) had read one checkpoint.
- **Method.** A build that logged each adoption, correction, discarded reserve and failed close ran seed 7101 with 200 faults, on five overloaded cores.
  All 13 days had a posting, and 39,499 of 214,857 transactions moved. That is more than on an idle machine.

## Cause

1. **Corrections are large.** A sale that is dated up to the adopted `recorded_through`, and is in no cell, becomes a correction without a shopper. That is each sale which a lane had not delivered to the lost gateway, and not only the reserve.
   The rule that folds an hour without a cell with its shoppers applies only while the day cell has no sale. The benchmark's store trades at night, so its thin hours put sales there each morning. Single days had corrections of 1,000 to 8,700 baskets.
2. **They all wait for the close.** A correction leaves only in the day cell, beside `k` shoppers. A busy hour has its own cells, so in practice only the reserve carries it.
3. **A takeover after the last shoppers makes the reserve a correction too.** It can then leave only as a whole lost reserve, and that proof failed on each of the 11 days whose close the log shows:

   | Days | Why |
   |---|---|
   | 5 | A cancellation in the reserve's hour. Since the day cell had sales, that hour did not count as whole, so its buyers were not counted again. A busy store has a cancellation in most hours. |
   | 1 | The reserve was known, but the day was not yet proven at its close. |
   | 5 | Not traced. The log shows no usable reserve at the last adoption. |

4. **Postings accumulate.** A posted correction joins two days in a group, and the next takeover books the group's balance on its last day. If that close fails too, both move on. One correction grew from 3,903 to 5,528, 13,015 and 14,111 baskets in four days.

The benchmark has about 15 faults a day, so nearly every day has such a takeover. A real store needs only one, between its last shoppers and the close.

## Fix

The correction of a proven day now also leaves alone if the log shows `k` buyers in it. The gateway lists the baskets of the hours without a cell. Such a basket has left only if a day cell has its footfall,
so it removes that many baskets in the way that removes the most buyers, and counts the rest. This replaces the recount of one reserved hour, which needed a day cell without sales.

- The count reads the current day cells of every day that postings join, so an earlier correction counts as released wherever it went.
- A correction that cancels a released sale lowers that footfall. So the pending correction must have `k` baskets too.
- **Failed first.** Subtracting the footfall from the number of buyers left nobody where the same 20 shoppers bought in each hour, as in [the slow standby's test](unchecked-slow-standby-posts-late.md).

**Cost.** One scan of the log at the close of a day with such a correction, and at each later release until the correction leaves. The benchmark was not run again.

**What is still posted late.** A correction without a whole reserve, if the day cell has so many baskets that it could hold nearly all identified buyers of those hours. A history in which it does has the same cells and the same log, and its correction would break the threshold.

**Not built.** Carrying a correction in mid-day, by moving an hour's smallest part into the day cell. That bounds what a later takeover can move, and costs that part's hour and category.

**Tests.** `gateway.TestTakeoverAfterTradingPostsNoBusyHourLate`, `gateway.TestCorrectionLeavesAloneOnlyWithEnoughUnreleasedBuyers`, `gateway.TestRemainingBuyersAreALowerBound`
