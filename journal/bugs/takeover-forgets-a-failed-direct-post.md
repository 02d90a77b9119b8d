# A takeover forgets a failed direct post

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** A store with a standby has no `tills_retry`. The active gateway's writes fail, a direct post of 12 returns gets 507, and the standby takes over. The sales' day is exact with refunds of 0 instead of 1200 cents. If the disk recovers before a takeover, the day is flagged. 0.5.0 replies 409, and has the same result.

**Cause.** The days wait in `failedBatchDays` and the file `failed-days`. They reach `UnexpectedDays`, and so the outboxes' doubts, only by a commit on the failing disk. With a standby, a lasting write failure always ends in a takeover.

**Fix.** `GET /v1/role` has the failed days, which need no disk. Each gateway joins its own and its peer's for as long as its process lives, and the active one marks them like its own failures. A day that totals have verified is passed on as such, so that a later takeover does not flag it again. The tester's case is flagged on real processes, and a takeover from a failing disk without a direct post stays exact.

**Rejected.** Doubts in the error replies to outboxes: they cannot say that a day's own totals do not end its flag, and an outbox that backs off may not ask before the takeover. Reading only the last poll: the failing gateway steps down at once, and may exit at its next start.

**Cost.** A field that 0.5.0 ignores, with the latest 200 days. A gateway that dies within a poll of the failure, or whose disk hangs, is down like any other: a direct post to it leaves no trace.

**Tests.** `gateway.TestTakeoverFromAFailingDiskFlagsAFailedDirectPost` now has the standby's poll, without which no message left the lost gateway. `standby.TestFailedDaysOutlastTheProcessThatFailed`, `gateway.TestRandomDirectPostsFlagEachDayThatTheyChange`.

**Open.** A second reader (a model) restored the input without a poll, as the marked `gateway.TestLossFlagsAFailedDirectPost`.
