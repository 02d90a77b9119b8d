# Lost late sales made no gap (open for a lost disk)

- **Found by** an independent tester (a model). Their day stayed complete and exact.
- **Cause.** No version lists a late sale before the next run, and the salvage guessed its day from its neighbors.
- **Fix.** The salvage lists the days of the checkpoint's pending transactions, and those in the new file `late-days`. A checkpoint for each late day was rejected as too slow for imports.
- **Still open.** A lost disk leaves no evidence. A version at each late sale would time it, and a gap over the whole window would make 30 ordinary days partial.
- **Cost.** One small file and two fsyncs for the first late transaction of a day after each checkpoint.
- **Test.** `gateway.TestLogDamageListsTheDaysOfLostLateSales`; expected to fail: `TestLateSalesThatAreLostWithTheDiskMakeAGap`
