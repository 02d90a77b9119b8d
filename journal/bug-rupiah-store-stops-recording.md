# Gateway: rupiah store stops recording

- **Found by** an independent tester (a model). A store that trades in rupiah rejected every sale from day 106.
- **Cause.** The limit on its amounts assumed that 65,535 stores each reach it.
- **Fix.** The limit is 2^53, about 70 years of that store, and a query whose sums could overflow is refused. A limit by
  the chain's size was rejected: it would fall when stores are added.
- **Cost.** An earlier aggregator refuses a store above its old limit. 2,400 such stores cannot be summed in one query
  after 8 to 15 years (computed).
- **Test.** `internal/gateway`: TestRupiahStoreRecordsForTenYears, query.TestLargeSumsAreExactOrRefused.
