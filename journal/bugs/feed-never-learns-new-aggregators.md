# A running feed never learned of new aggregators

**Found by** an independent tester (a model).

**Symptom.** After all three aggregators were replaced, the feed retried their old addresses without end. It also kept the revocations of its start.

**Cause.** It read `--chain-dir` once.

**Fix.** It opens a new client whenever the catalog file has changed. Reopening only after a failure would keep sending the token to a revoked node that still answers.

**Tests.** `feed.TestRunningFeedFollowsTheAggregatorsOfItsDirectory`.
