# A clean stop after a full disk forgot the failed saves

- **Found by** an independent tester (a model).
- **Symptom.** A batch got 507 at 23:20, and the gateway was restarted after midnight. The day was exact with 2,000 of 102,000 cents. After SIGKILL it was unverified.
- **Cause.** The days of failed batches are in memory until the next commit, and a crash relies on the restart's downtime, which begins at the last saved time. `Close` saved the current time outside a commit.
- **Fix.** `Close` is an ordinary commit, which saves the marks with the time.
- **Rejected.** Keeping the earlier saved time: it would still forget the earlier days of a failed batch's lines.
- **Test.** `gateway.TestCleanStopKeepsTheDaysOfFailedBatches`
