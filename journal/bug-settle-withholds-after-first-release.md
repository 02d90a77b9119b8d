# After an upgrade from the first release, a small store's settle released nothing

- **Found by** an independent tester (a model). The store had 36 buyers, and still withheld 8.
- **Cause.** A remainder needs a day with sales, and the store had only multi-day cells.
- **Fix.** Failing such a day, a settle adds the remainder to the last multi-day cell, as a late posting.
- **Cost.** None.
- **Test.** `gateway.TestSettleAddsToAMultiDayCellIfNoDayHasSales`
