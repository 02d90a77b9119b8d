# The first token after an idle time was verified with outdated keys

- **Found by** an independent tester (a model), by reading.
- **Symptom.** A key that the provider had withdrawn long ago could verify one token, which was then cached until its own expiry.
- **Cause.** A refresh ran in the background, and its request used the earlier keys, however old.
- **Fix.** The request waits for the refresh. If that fails, the earlier keys serve for another minute. While the provider hangs, new tokens wait up to 5 s once a minute.
- **Test.** `signin.TestOutdatedKeysServeOnlyWhileTheProviderIsDown`
