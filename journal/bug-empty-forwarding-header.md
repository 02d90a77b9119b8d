# An empty forwarding header made a remote caller local

- **Found by** an independent tester (a model).
- **Symptom.** Behind a proxy that appends its own `X-Forwarded-For` line, a remote admin token read withheld totals and forced a release of one basket.
- **Cause.** `isLocal` tested the first line's value, which the caller chooses.
- **Fix.** The header's presence means remote.
- **Cost.** None.
- **Test.** `server.TestEmptyForwardingHeaderIsRemote`
