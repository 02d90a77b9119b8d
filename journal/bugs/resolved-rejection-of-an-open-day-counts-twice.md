# A rejection that was resolved under 0.5.0 counts twice on an open day

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** An upgraded outbox had 12 lines that the lost gateway had not counted, with estimated arrivals. After a takeover on their day, it was exact with 5,200 cents for 4,000. The test inserts the lines into the outbox; it runs no gateway of 0.5.0, and has no withheld day.
- **Cause.** `flagMisdatedDays` [compares a suspect day](upgrade-forgets-resolved-rejections.md) only if its adopted cells were whole. Those of an open or withheld day lack valid sales too.
- **Fix, in part.** An hourly cell has the footfall of its whole hour, also on an open day. A suspect day that was not whole is flagged if the log has more sales of an hour than its adopted cells.
- **Cost.** One scan of the log for each such day. Late sales of such an hour that the lost gateway had not released flag the day too.
- **Still open** for an hour without a cell: one under the threshold, one that is wholly the reserve, or the last one. Also on a day to which an earlier takeover has added sales, and for returns.
  The adopted version and the replay then equal those of a clean takeover with that many more sales. The only rule that covers it flags the day of every upgrade in which a standby takes over, so it was not built.
  Marking the days at an upgrade in place was considered too. The log lacks the rejections that went into a snapshot, and a standby has no such log.
- **Test.** `gateway.TestReplayFlagsAResolvedRejectionOfAReleasedHour`. Marked: `gateway.TestReplayFlagsAResolvedRejectionOfAnOpenDay`.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
