# Takeovers post timely sales late

**Open.** No sale is lost or doubled, and both days are listed as `posted_late`.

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

## Not built

- Count the log's buyers in the hours without a cell, and subtract the day cell's footfall. If `k` remain, the correction has them, and can leave alone. This needs the rank tests of the privacy properties, with retracted cells and postings.
- Carry a correction in mid-day, by moving an hour's smallest part into the day cell. That bounds what a later takeover can move, and costs that part's hour and category.

**Test.** `gateway.TestTakeoverAfterTradingPostsNoBusyHourLate`, marked as expected to fail. One void there moves 49 of 121 baskets. Without the void, none moves.
