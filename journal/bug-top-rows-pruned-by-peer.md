# A peer pruned the top rows of a total change

An independent tester (a model) found it. With six aggregators, three returned the wrong top stores by `sales_cents_total_change`.

- **Cause:** An empty earlier total is null unless some selected store has history. A peer judged that from its own shards, saw only nulls, and kept the first store ids.
- **Fix:** No column that depends on the total is pruned, by the coordinator or by the peer.
- **Cost:** Such a ranking sends one record for each store.
- **Test:** `TestTopRowsByTotalChangeAreTheSameOnEveryNode`
