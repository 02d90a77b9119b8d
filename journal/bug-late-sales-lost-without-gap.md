# Lost late sales made no gap (fixed later)

- **Found by** an independent tester (a model). Their day stayed complete and exact.
- **Cause.** No version lists a late sale before the next run, and the salvage guessed its day from its neighbors.
- **Fix.** The salvage lists the days of the checkpoint's pending transactions, and those in the new file `late-days`. A checkpoint for each late day was rejected as too slow for imports.
- **Lost disk.** A connected gateway now reports an upload of `k` buyers at once (bug-unreported-late-sale.md), and its successor lists that day.
- **Still open.** For fewer buyers, or an offline store, the successor and the aggregators have the same bytes as if no late sale had come. The only rule that lists the day lists the whole window at every replacement, which makes 30 ordinary days partial. `replace-gateway` asks for their control totals instead.
- **Cost.** One small file and two fsyncs for the first late transaction of a day after each checkpoint.
- **Test.** `gateway.TestLogDamageListsTheDaysOfLostLateSales`, `TestLateUploadOfAConnectedStoreMakesAGapIfTheDiskIsLost`; expected to fail: `TestLateSalesThatAreLostWithTheDiskMakeAGap`
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
