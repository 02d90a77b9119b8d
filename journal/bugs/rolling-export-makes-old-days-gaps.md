# A rolling watched export made gaps of imported days

**Found by** an independent tester (a model), before the release.

**Symptom.** Each night's export had 12 days, and the correction window was 7. The second export turned four exact days into gaps.

**Cause.** The [omitted receipts](old-journals-in-a-watched-directory.md) of the first listing were known only by the prefix of their file. A rolling export has another, so they were sent, and were `too_old`.

**Fix.** They get fingerprints. A day's fingerprints stay for 35 days after a file last had one of its receipts, so an export may be longer than the outbox's retention.

**Not chosen.** Omitting each receipt that precedes the first listing's window: a till with a wrong date would lose sales without a flag.

**Cost.** 59 bytes for each omitted receipt, for 35 days.

**Tests.** `watch.TestRollingExportRepeatsNoOmittedReceipt`, and the step "repeat old export" of the random histories.
