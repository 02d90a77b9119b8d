# New late sales after a restore counted only after a replay (open without control totals)

- **Found by** an independent tester (a model). They get 200, and their day is a gap until it is replayed. A clearing accepts it without them.
- **Cause.** Without the ids in the adopted cells, a new sale and a replayed one look alike, and no id may leave the store.
- **Fix.** They count at once on an intact day. On another, they leave the quarantine when all three control totals equal the adopted sums plus the quarantined ones. A partial replay that equals a lost amount in cents and baskets matches too. Its cents and footfall are then right, though perhaps not its units, which no control total checks.
- **Cost.** One checkpoint field. Control totals that themselves count a partial replay twice are believed. As after a replay, the day stays a gap while a later day of its window is unreplayed, since that may hold a void.
- **Open.** Without control totals, on joined days, or beside a quarantined refund or void, a replay is still needed.
- **Why no rule passes the test.** Take two stores with equal adopted cells, of which one is then sent 15 of its old sales and the other 15 new ones with the same times and amounts. Their gateways differ only in ids that neither has seen, and the right totals differ. An encrypted list of ids at the aggregators would need a key that outlives the disk, and the central operator has everything that does.
- **Test.** `gateway.TestControlTotalsCountNewLateSalesWithoutAReplay`, `TestOtherControlTotalsCountNoQuarantinedSale`; expected to fail: `gateway.TestNewLateSalesCountWithoutAReplayOfTheirDay`
