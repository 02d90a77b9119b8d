# A slow clock left a year of empty days in the feed

**Found by** an independent tester (a model).

**Symptom.** One aggregator ran with a clock a year slow, and was corrected. A regional feed kept a year of partial rows before the chain's first day.

**Cause.** The cursor's first day never rises, and took the minimum with each node's today.

**Fix.** The cursor keeps only recorded days. Letting it rise was rejected: a replica that is rebuilding would make rows come and go. So a cursor that already has such a day keeps it until the tables are loaded afresh.

**Tests.** `changes.TestSlowClockLeavesNoEarlierDays`.
