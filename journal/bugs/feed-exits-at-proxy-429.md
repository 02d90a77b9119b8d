# A proxy's 429 ended the feed

**Found by** an independent tester (a model).

**Symptom.** One 429 of a proxy gave exit status 1.

**Cause.** Any status below 500 counted as an aggregator's verdict. The analyst client's failover and the importer's retries had the same comparison.

**Fix.** All three call `client.Error.IsTemporary`, which is true for any reply that is not the server's own. A list of 408 and 429 would have missed an ingress's 404 during a rollout.

**Tests.** `feed.TestOnlyAnAggregatorsOwnRefusalEndsTheFeed`.
