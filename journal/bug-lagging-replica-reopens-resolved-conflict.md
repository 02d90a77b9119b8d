# A fenced gateway's report at a lagging replica reopened resolved days (fixed)

**Finder.** A developer (a model), by reading, while fixing [the restart case](bug-restart-reopens-resolved-conflict.md).
Only a unit test has shown it.

**Symptom.** A replica has saved a conflict for days 4 to 5, but lacks the version that adopts it. It receives a report
of day 100. Days 4 to 100 are then listed, also at an up-to-date replica: a false gap. No true gap is lost.

**Cause.** The replica knows of no adoption, so it records the report in the old generation, whose range only grows.

**Fix.** The fix of the restart case waits only for an adoption on the replica's own disk, so it did not help. A report now passes a read
barrier before it is recorded. After the barrier's timeout of 1 s it is recorded anyway, so a true gap is never delayed longer, and the
false gap remains possible only at a replica that cannot catch up in that time.

**Cost.** One round trip between aggregators for each report of a fenced gateway.

**Tests.** `replica.TestReportAtAReplicaThatMissedTheAdoptionListsNoAdoptedDays`, `replica.TestReportIsRecordedAfterItsBarrierTimesOut`.
