# A disk error at a grant made an intact gateway restore

- **Found by** the developers (models), by reading the uses of `HasVersion`, and reproduced in a unit test. The current day became a false `gateway_replaced` gap.
- **Cause.** `HasVersion` is false while the data directory cannot be opened, and the protocol took that for an old disk.
- **Fix.** `needsRestore` first reads the saved epoch, which returns that error. The grant is applied again later.
- **Test.** `gateway.TestFailedRecoveryAtAGrantStartsNoRestore`
