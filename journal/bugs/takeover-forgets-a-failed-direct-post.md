# A takeover forgets a failed direct post

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** A store with a standby has no `tills_retry`. The active gateway's writes fail, a direct post of 12 returns gets 507, and the standby takes over. The sales' day is exact with refunds of 0 instead of 1200 cents. If the disk recovers before a takeover, the day is flagged. 0.5.0 replies 409, and has the same result.

**Cause.** The days wait in `failedBatchDays` and the file `failed-days`. They reach `UnexpectedDays`, and so the outboxes' doubts, only by a commit on the failing disk. With a standby, a lasting write failure always ends in a takeover.

**Open. Proposed fix,** not tried: send the uncommitted days without a commit, in the doubts of the replies to outboxes, including error replies, or in the status that the standby polls. Either changes a protocol.

**Test.** `gateway.TestTakeoverFromAFailingDiskFlagsAFailedDirectPost`, marked.
