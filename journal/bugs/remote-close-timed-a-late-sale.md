# Polling a close timed one late sale

- **Found by** an independent tester (a model).
- **Symptom.** Repeats of the close of a closed day created a version at the first poll after a late sale.
- **Cause.** Each close ran a release.
- **Fix.** With the tills' token, a remote close runs one only if it closes a day or compares totals, which is [limited](../decisions/remote-comparisons.md). The admin token still runs one: an import needs it, and the privacy page lists what that token can time.
- **Test.** `gateway.TestRemoteCloseOfAClosedDayDoesNotTimeALateSale`
