# A revoked and renewed aggregator stayed refused until its restart

- **Found by** an independent tester (a model).
- **Symptom.** 503 for good, and no acks once two nodes were treated so.
- **Cause.** Streams were reopened on connections that had the revoked certificate.
- **Fix.** A link closes its connections 1 s after `PERMISSION_DENIED`.
- **Cost.** A node that stays revoked makes a few handshakes a second with each peer.
- **Test.** `cases.TestRevokedAggregatorRejoinsAfterRenewalWithoutRestart`
