# A marker file hid the successor of a missing export

**Found by** an independent tester (a model). A regression of the rule for [moves during a downtime](restart-forgets-a-moved-journal.md); 0.5.0 did not have it.

**Symptom.** Each `sales-DATE.csv` had a `sales-DATE.done`. After one export was archived during a restart, each later day was a gap.

**Cause.** A copy of another journal is no successor, and each export had the stem of its own marker.

**Fix.** Only a file that has had a receipt can be the original of such a copy. No cost is known.

**Test.** `watch.TestExportWithAMarkerFileSucceedsAMissingExport`.
