# A large issuer failed every handshake

- **Found by** an independent tester (a model).
- **Symptom.** With 2,400 unrelated `gateway_hosts`, no enrolled gateway connected.
- **Cause.** crypto/tls puts the client's issuer into the session ticket twice, and fails the handshake beyond 65,535 bytes.
- **Fix.** A ticket over 48 KiB is replaced by one that resumes nothing. An issuer over 96 KiB, which OpenSSL's default limit would refuse at the tills, issues nothing, and says why.
- **Cost.** Gateways with an issuer over about 24 KiB need a full handshake at each connection.
- **Tried and rejected.** Dropping the name constraints of a large issuer would let a stolen one sign for any host.
- **Test.** `pki.TestStoreWithLargeIssuerCompletesHandshakes`, `pki.TestIssuerTooLargeForAHandshakeIssuesNothing`
