# A fenced gateway's report at a lagging replica reopens resolved days (open)

**Finder.** A developer (a model), by reading, while fixing [the restart case](bug-restart-reopens-resolved-conflict.md).
Only a unit test has shown it.

**Symptom.** A replica has saved a conflict for days 4 to 5, but lacks the version that adopts it. It receives a report
of day 100. Days 4 to 100 are then listed, also at an up-to-date replica: a false gap. No true gap is lost.

**Cause.** The replica knows of no adoption, so it records the report in the old generation, whose range only grows.

**Why it is open.** The fix of the restart case waits only for an adoption on the replica's own disk, and this test
fails alike with and without it. A fix needs a read barrier before a report is recorded. That was not tried: it changes
when every report can be recorded, and a mistake could delay a true gap.

**Test.** `replica.TestReportAtAReplicaThatMissedTheAdoptionListsNoAdoptedDays`, marked as expected to fail.
