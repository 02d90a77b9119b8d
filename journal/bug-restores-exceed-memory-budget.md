# Simultaneous restores had no memory budget

- **Found by** an independent tester (a model).
- **Symptom.** 120 gateways on empty disks and slow links took an aggregator from 480 to 1,516 MiB, under a limit of
  512.
- **Cause.** The reads were limited, but each state then stayed in memory until it was sent.
- **Fix.** States being sent have a budget as large as that of uploads. One that does not fit is refused with a retry
  delay, and its size is kept, so that retries need no read. States up to 64 KiB are always sent.
- **Cost.** Mass restores on slow links take turns: 384 MiB is about 32 stores of the reference size for each
  aggregator. They keep recording meanwhile.
- **Test.** `aggregator.TestRestoredStatesStayWithinTheirBudget`
