# New late sales after a restore count only after a replay (open)

- **Found by** an independent tester (a model). They get 200, and their day is a gap until it is replayed. A clearing accepts it without them.
- **Cause.** Without the ids in the adopted cells, a new sale and a replayed one look alike, and no id may leave the store.
- **Why no rule passes the test.** Take two stores with equal adopted cells, of which one is then sent 15 of its old sales and the other 15 new ones with the same times and amounts. Their gateways differ only in ids that neither has seen, and the right totals differ. An encrypted list of ids at the aggregators would need a key that outlives the disk, and the central operator has everything that does.
- **Fixed in part.** They count at once on an intact day.
- **Failed attempt.** ed4fd87 counted the quarantined sales when all three control totals equalled the adopted sums plus theirs. It was reverted, because an independent tester (a model) found two regressions that are worse than this bug:
  - The start of a replay can equal the lost sales in cents and footfall. It then left the quarantine irreversibly and counted twice: 147,190 cents for 146,840, with a gap that neither the whole replay nor correct totals ended. See [that bug](bug-start-of-replay-counts-twice.md).
  - One late sale with its day's control totals made gaps of all 20 adopted days instead of one, and their own totals ended none.
- **Test**, expected to fail. `gateway.TestNewLateSalesCountWithoutAReplayOfTheirDay`
