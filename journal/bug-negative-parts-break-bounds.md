# Bounds excluded the truth when a folded cell had a negative part

An independent tester (a model) found it. With coupons, a category that sold showed an exact 0 with bounds 0 to 0. A return that was voided and entered under another category did the same to refunds.

- **Cause:** Bounds took every part of a folded sum as positive, and a sum of 0 as no cell.
- **Fix:** The gateway reports a caveat for the day and the folded product, and the aggregator makes the bounds of the rows that split that product null. Hourly and daily caveats are separate, so a breakdown that gives coupons their own cell keeps daily figures exact. Sending the negative sum was rejected, since it can be one shopper's coupon. So was one mark for a whole store, which would have removed every bound for good.
- **Cost:** Null bounds on such days, at every level above the store. A new summary field, which discloses that a released cell has a negative part, and fold snapshot version 4.
- **Earlier days:** Days that an earlier gateway folded have no caveats, and their cells cannot show a negative part: a folded 200 is the same for sales of 200, and for 300 with a coupon of 100. The only sound rule gives every such day an unconditional caveat,
  which ends the bounds and the exactness of all category history, also in chains without coupons. I first judged that worse than a false bound. It is now built, since a bound must be true:
  a gateway that upgrades a state below version 4 adds those caveats to its days. A gateway that c5e1586 has upgraded no longer knows the date, so the chain file's `bounds_from` states it.
  A conditional caveat would keep more, but misses parts that cancel. Aggregators that omit caveats are [refused](protocol-version.md).
- **Test:** `TestCancelledFoldedSalesAreNeitherZeroNorExact`, `TestBoundsContainRawBasketsWithNegativeLines`, `TestNegativeCategoryWithABreakdownCellKeepsDailyBounds`
