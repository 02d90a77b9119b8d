# A relay without a gateway is not renewed (open)

- **Found by** a developer (a model), by reading. A second reader (a model) reproduced it on real processes.
- **Symptom.** A gateway and a relay have copies of one bundle, whose certificate expires in 10 days. The gateway renews its copy, and the relay's stays.
  By reading, tills that verify that relay fail at the expiry, and its peer refuses it once its issuer is revoked.
- **Cause.** Only the gateway command starts a `Renewer`. The manual's setup runs a gateway, active or standby, beside each relay.
- **No fix was tried.** A relay that shares its bundle with a gateway would be a second writer of the certificate, and `RenewCertificate` has no lock between processes. The relay would also have to reach the aggregators.
- **Test.** `e2e.TestRelayWithoutAGatewayRenewsItsCertificate`, marked.
