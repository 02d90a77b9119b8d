# Saving a store list took gigabytes

**Found by** an independent tester (a model).

**Symptom.** With 700 lists and 100 clients, of which one request in 20 saved a list, a node under `GOMEMLIMIT=512MiB` took 1,817 to 2,839 MiB. A quarter of the requests got 503.

**Cause.** Each request ran its own exchange, and during a write each fetched both peers' whole tables, outside the budget.

**Fix.** A request sends only a probe, and those that find a difference share one [fetch of the differing buckets](store-lists-never-converge.md) for each peer. They join the next fetch and never the running one, which may have begun before a write that they must see. `singleflight` would have had that fault.

**Test.** `userdata.TestConcurrentRequestsFetchOnlyTheDifference`.
