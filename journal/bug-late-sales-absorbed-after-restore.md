# New late sales after a restore count only after a replay (open)

- **Found by** an independent tester (a model). They get 200, and their day is a gap until it is replayed. A clearing accepts it without them.
- **Cause.** Without the ids in the adopted cells, a new sale and a replayed one look alike, and no id may leave the store.
- **Considered.** They now count at once on an intact day. Control totals that equal the adopted sums plus the quarantined ones would suggest that all are new, but a partial replay with an equal lost amount matches too, so that was not built.
- **Why no rule passes the test.** Take two stores with equal adopted cells, of which one is then sent 15 of its old sales and the other 15 new ones with the same times and amounts. Their gateways differ only in ids that neither has seen, and the right totals differ. An encrypted list of ids at the aggregators would need a key that outlives the disk, and the central operator has everything that does.
- **Left to try.** With all three control totals, the coincidence above still gives the right cents and footfall, though perhaps not units. `TestLateSalesAreNoReplay` requires a mismatch there today.
- **Test**, expected to fail. `gateway.TestNewLateSalesCountWithoutAReplayOfTheirDay`
