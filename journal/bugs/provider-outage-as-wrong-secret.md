# A provider's 503 was reported as a wrong client secret

- **Found by** an independent tester (a model).
- **Symptom.** The code was sent twice, and the user got 401 `invalid_client`.
- **Cause.** The library repeats a request in its other authentication style after any error, and returns the second error.
- **Fix.** The style comes from discovery. If that lists both or neither, the second is tried only after a 4xx other than `invalid_grant` and 429.
- **Rejected.** One style by discovery alone: it would lock out a client that is registered for the other.
- **Test.** `access.TestCodeIsSentOnceInTheProvidersStyle`, `access.TestClientThatIsRegisteredForPostSignsIn`
