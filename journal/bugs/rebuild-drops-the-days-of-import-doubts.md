# A rebuild drops the days of an import's doubts (not reproduced)

- **Suspected by** a developer (a model), by reading: the log lacks `revised_days`, `unlinked_days` and `doubled_days`, so their flags could end after the loss of both checkpoints.
- **Result.** That loss drops the three fields, and `--rebuild` keeps them. No flag ended early in the tests, with retained or deleted raw data: the restore adopts the unverified days, and a day waits for the unproven days of its window.
- **Not tested.** The loss of both checkpoints together with the aggregators' state.
- **Tests.** `gateway.TestRebuildKeepsTheFlagOfAMissingRefundsSale`, and the three beside it.
