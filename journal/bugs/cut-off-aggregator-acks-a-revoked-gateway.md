# A cut-off aggregator acked a revoked gateway

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Cut-off aggregators that held a shard's majority accepted versions from a connected gateway that was revoked meanwhile. They would also have sent it the store's cells.
- **Cause.** Hellos needed a confirmed catalog, and other requests did not.
- **Fix.** Each request of a gateway waits for a [confirmation](../decisions/catalog-confirmation.md) before it is written.
- **Rejected.** Confirming beside the write, and holding back only the ack: the version would still be stored, and spread.
- **Failed attempt.** The session's goroutine first waited for the confirmation, and then queued the request. The tests passed, but gateways timed out in a storm and dialled again. Why that wait was so costly was not established. It now waits inside the core.
- **Cost.** One more round trip between aggregators for each push; concurrent ones share their probes. A shard's majority takes no write while it reaches under half of the members.
- **Test.** `links.TestCutOffAggregatorAcksNoPushOfARevokedGateway`

`storesum bench storm-hour --preset large --fault kill --rate 4900 --check-every 1000` on 32 cores, with no wrong answer in any run:

| | `--days` | Drain, s | Live ack p99, s |
|---|---|---|---|
| Without a confirmation | 14 | 4.3, 4.2, 4.4 | 1.8, 1.1, 1.4 |
| Waiting in the session | 14 | 41.9, 32.1, 24.8 | 10.3, 10.4, 9.5 |
| Waiting in the core, a prototype | 3, with `--window 10s` | 4.1, 4.2 | 1.2, 1.1 |
| The final code, with that day's other fixes, in a separate batch whose first two runs waited 57 and 20 s for the host's cores | 14 | 5.9, 6.2, 4.2 | 1.5, 1.6, 1.3 |
