# Tills cannot reach a gateway whose certificate has expired (open)

- **Found by** an independent tester (a model).
- **Symptom.** A store was offline until its certificate expired, which takes at least 270 days. Each till that verifies TLS then failed its handshake.
- **Cause.** Tills get the certificate that the gateway syncs with, and a gateway can sign none.
- **Considered, and not built.** A second certificate for tills, from the same request. It needs a new field in the protocol and a file in the bundle, and only moves the limit: its issuer lasts 3 years, and Apple devices accept 825 days.
  A signing key in the store would let a stolen PC impersonate its replacement for as long as that key is valid.
- **Test.** `bundle.TestTillReachesAGatewayWhoseCertificateHasExpired` is expected to fail.
