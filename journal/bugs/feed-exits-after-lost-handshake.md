# One lost TLS handshake ended the feed

**Found by** an independent tester (a model).

**Symptom.** With the default `sslmode=prefer` and only `hostssl` lines, a dropped handshake gave exit status 1 and SQLSTATE 28000.

**Cause.** The driver retries without TLS and joins both errors. The feed took the second for a verdict on its credentials.

**Fix.** 28000 is temporary beside a lost connection, and no error of credentials is permanent once the settings have worked. Treating every joined network error that way would retry a wrong password for good where `localhost` has one closed address.

**Tests.** `feed.TestRefusalWithoutTLSIsPermanentOnlyIfTheHandshakeWasNotLost`.
