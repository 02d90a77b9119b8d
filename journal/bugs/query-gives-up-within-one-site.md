# A query gave up within one cut-off site

**Found by** an independent tester (a model).

**Symptom.** Of 12 nodes in three sites, one site was cut off. 3 of 5 runs of `storesum query` failed with 503.

**Cause.** The client stopped at three refusals, and tries nodes in the chain file's order.

**Fix.** From the third refusal on, it stops only at a node that passes `/readyz`. Trying every node would multiply the load whenever one shard has no quorum, and a new error code would break callers that compare `unavailable`.

**Tests.** `client.TestFailoverPassesEveryNodeOfACutOffSite`.
