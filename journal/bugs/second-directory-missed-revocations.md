# A second output directory kept sending tokens to a revoked node

- **Found by** an independent tester (a model).
- **Symptom.** `status` and `verify` in another operator's copy sent it 83 requests.
- **Cause.** Only `cluster` commands refreshed the cached catalog.
- **Fix.** `status`, `verify` and `query` refresh it, with its signatures checked, after an aggregator has shown a later revision. Since [a later fix](query-sent-the-operator-token.md), `verify` and `query` only warn. That one command still contacts the revoked node. The reply of `export` has no revision.
- **Rejected.** Listing the serials in the status: a revoked node could then revoke all others. Refreshing before each command: it would lock the directory and send the operator token each time.
- **Test.** `cases.TestSecondOutputDirectoryLearnsOfARevocation`
