# A relay without a gateway is not renewed

- **Found by** a developer (a model), by reading. A second reader (a model) reproduced it on real processes.
- **Symptom.** A gateway and a relay have copies of one bundle, whose certificate expires in 10 days. The gateway renews its copy, and the relay's stays.
  By reading, tills that verify that relay fail at the expiry, and its peer refuses it once its issuer is revoked.
- **Cause.** Only the gateway command starts a `Renewer`. The manual's setup runs a gateway, active or standby, beside each relay.
- **Fix.** A relay runs the standby's renewal loop, on the catalog that it follows. The loop now checks the expiry at its start too. Two processes that share a bundle would write one temporary file, so each write holds a lock on `ca.pem`. Either certificate is valid, and both processes read the last one.
- **Considered.** A lock on the directory, which fails for good if that is the data directory too. A lock for the whole renewal, with which a relay that reaches no aggregator would block its gateway.
- **Cost.** A relay connects to the aggregators while its certificate is due, and its unit can write the bundle. It has no option for other addresses than the catalog's, and only its log shows a failed renewal.
- **Tests.** `e2e.TestRelayWithoutAGatewayRenewsItsCertificate`, `bundle.TestRenewalLeavesTheFilesToAnotherProcessThatWritesThem`
