# A takeover forgot a second import into an old day

- **Found by** the fix's author (a model), by reading. A second reader (a model) reproduced it.
- **Symptom.** A day before the correction window has an earlier import and agreeing totals. The gateway confirms 12 more imported sales, and is lost before its next sync and the lanes' next batch. The day is exact without them.
  A first batch of history without an import's mark is lost in the same way. One batch of the lanes after the import flags the day, and a day of the window is always flagged.
- **Cause.** The agreeing totals end the import's mark at once, and the day is listed as unacked only once the sales are saved. History waits only until the outboxes list its day as having another source, which flags no day before the window.
- **Fix.** History first announces its days that precede the window, which makes them unverified whatever their totals. It is saved only while the aggregators or the outboxes have a copy of that announcement. A release ends it, unless the day is unverified anyway.
  The commit of the batch checks the announcement again, since a release can come between. Only doubts that are later than the announcement count as its copy.
- **Rejected.** Waiting only until the outboxes list the day as unacked: an acked version between that wait and the save would supersede the copy.
  Waiting for the copy after the save: an import that is run again finds its sales recorded, sends nothing, and would succeed without a copy.
- **Cost.** Such history waits for a sync or a heartbeat, which took 0.1 s online and 10 s offline on real processes, and gets 503 while the aggregators and all lanes are unreachable. The day of history that is never sent again is unverified until the next release.
- **Tests.** `gateway.TestTakeoverBeforeTheNextHeartbeatFlagsTheOldDayOfASecondImport`, `gateway.TestReleaseEndsTheAnnouncementOfHistoryThatIsNotSaved`, and `gateway.TestTakeoverAfterRandomHistoryFlagsItsOldDay`, which passed 400 seeds and fails most without the announcement.
