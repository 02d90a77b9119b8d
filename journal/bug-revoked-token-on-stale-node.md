# A node that missed a revocation served the token

- **Found by** an independent tester (a model).
- **Symptom.** 200 from `/v1/catalog`, `/v1/status` and `/v1/replica/totals`.
- **Cause.** Those endpoints have no read barrier.
- **Fix.** They need a recent answer from a majority of some shard. The status stays open to `shared` and `chain-dir`, since it is how the operator finds such a node.
- **Cost.** A node without any majority gives 503 there, also to `verify` and the dashboard.
- **Test.** `cases.TestNodeThatMissedARevocationRefusesTheToken`
