# New late sales after a restore count only after a replay (open)

- **Found by** an independent tester (a model). They get 200, and their day is a gap until it is replayed. A clearing accepts it without them.
- **Cause.** Without the ids in the adopted cells, a new sale and a replayed one look alike, and no id may leave the store.
- **Considered.** They now count at once on an intact day. Control totals that equal the adopted sums plus the quarantined ones would suggest that all are new, but a partial replay with an equal lost amount matches too, so that was not built.
- **Test**, expected to fail. `gateway.TestNewLateSalesCountWithoutAReplayOfTheirDay`
