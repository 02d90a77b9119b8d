# After a restore, a void refunded again what an adopted return had refunded

An independent tester (a model) found it. A sale of 50,000 cents had refunds of 75,000 in an exact answer.

- **Cause:** A void subtracts only the returns and voids on this disk, and the unreplayed days mattered only if its original was unknown.
- **Fix:** The void takes effect, and its day, its original's and the unreplayed days between them are gaps. Their replay computes the void again.
- **Cost:** Such a void makes those days partial until they are replayed or cleared. One more checkpoint field.
- **Test:** `gateway.TestNewVoidOfAnAdoptedSaleListsTheUnreplayedDaysBetweenThem`
