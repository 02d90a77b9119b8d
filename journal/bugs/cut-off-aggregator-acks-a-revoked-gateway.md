# A cut-off aggregator acked a revoked gateway

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Cut-off aggregators that held a shard's majority accepted versions from a connected gateway that was revoked meanwhile. They would also have sent it the store's cells.
- **Cause.** Hellos needed a confirmed catalog, and other requests did not.
- **Fix.** Each request of a gateway waits for a [confirmation](../decisions/catalog-confirmation.md) before it is checked or written.
- **Rejected.** Confirming beside the write, and holding back only the ack: the version would still be stored, and spread.
- **Cost.** One more round trip between aggregators for each push; concurrent ones share their probes. A shard's majority takes no write while it reaches under half of the members.
- **Test.** `links.TestCutOffAggregatorAcksNoPushOfARevokedGateway`
