# A cut-off aggregator acks a revoked gateway (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Cut-off aggregators that hold a shard's majority still accept versions from a connected gateway that was revoked meanwhile.
- **Cause.** Hellos need a confirmed catalog, and pushes do not.
- **Test.** `links.TestCutOffAggregatorAcksNoPushOfARevokedGateway`, expected to fail.
