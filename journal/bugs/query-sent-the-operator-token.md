# A query sent the operator token to a revoked aggregator

- **Found by** an independent tester (a model).
- **Symptom.** `storesum query` in a second output directory sent it to each aggregator of the cached catalog.
- **Cause.** The [refresh of that catalog](second-directory-missed-revocations.md) needs the operator token.
- **Fix.** `query` and `verify` only warn, and name `status`. That command could already send the operator token, and still refreshes.
- **Rejected or failed.** Asking only the node that reported the later revision: a revoked node can report one.
- **Test.** `cases.TestSecondOutputDirectoryLearnsOfARevocation`
