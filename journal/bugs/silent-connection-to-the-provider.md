# Sign-in kept using a dead connection

- **Found by** an independent tester (a model).
- **Symptom.** After a connection to the provider went silent, every sign-in got 503.
- **Cause.** A timeout cancels only the HTTP/2 stream, and the connection stays in the pool.
- **Fix.** Each call of the provider has its own connection. It costs a TLS handshake for each sign-in and key fetch.
- **Rejected.** HTTP/2 pings, under which sign-ins still fail until one times out.
- **Test.** `access.TestSignInUsesNoSilentConnection`
