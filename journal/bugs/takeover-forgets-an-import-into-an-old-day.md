# A takeover forgets an import into an old day

- **Found by** the failover model with doubts, at seeds 4426 and 4727 of 5,000. Both also fail at f0f84a76.
- **Symptom.** A cut import is sent into a day of 10 or 12 days ago, under a window of 4. Another disk takes over before the next sync. That day is exact without the two sales of the file.
- **Cause.** The outboxes' doubts listed a day as unacked only if it is unreleased or has an unacked cell, and an old day that an import has only marked is neither.
- **Fix.** Until the mark of another source is acked, each unverified day with such a source counts as unacked.
- **Test.** `recovery.TestTakeoverAfterAnImportIntoAnOldDayKeepsItsFlag`

## A second import (open)

- **Found by** the fix's author (a model), by reading. A second reader (a model) reproduced it.
- **Symptom.** A day before the correction window has an earlier import and agreeing totals. The gateway confirms 12 more imported sales, and is lost before its next sync and the lanes' next batch. The day is exact without them.
  A first batch of history without an import's mark is lost in the same way. One batch of the lanes after the import flags the day, and a day of the window is always flagged.
- **Cause.** The agreeing totals end the import's mark at once, and the day is listed as unacked only once the sales are saved. History waits only until the outboxes list its day as having another source, which flags no day before the window.
- **Not built.** History could wait until the outboxes list its old days as unacked. An acked version between that wait and the save would supersede the copy, and a store whose lanes are down could import nothing. So the doubt must be saved before the sales, and outlast agreeing totals, which is a new state.
  The reply could instead wait for the copy after the save, as that of a mismatch does. Saved sales make no version, so with the lanes down each such batch would get 503 until the next release.
- **Tests.** `gateway.TestTakeoverFlagsTheDayOfASecondImport` passes. `gateway.TestTakeoverBeforeTheNextHeartbeatFlagsTheOldDayOfASecondImport` is marked.
