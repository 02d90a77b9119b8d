# A repeated remote close denied a mismatch

- **Found by** an independent tester (a model).
- **Symptom.** After four agreeing closes and three late sales, the fifth close reported no mismatch, and the day stayed exact until the next release.
- **Cause.** Past the [limit of comparisons](../decisions/remote-comparisons.md), a close ran no release and returned the last verdict.
- **Fix.** Each close with totals runs a remote release, which can start a mismatch and ends none.
- **Rejected or failed.** Status 429 past the limit: it refuses the retries of a store with several tills, and leaves the day exact.
- **Test.** `gateway.TestRemoteRepeatPastTheLimitReportsANewMismatch`
