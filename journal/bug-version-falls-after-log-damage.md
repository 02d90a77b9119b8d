# Log damage lowered or reused a version

- **Found by** an independent tester (a model). The aggregators acked and ignored the next versions, or one number named two summaries.
- **Cause.** The salvage continued from the last intact progress record.
- **Fix.** A running process continues from its last published summary. At a start, the salvage's version counts as unsent, so a central version of that number causes a restore.
- **Cost.** None.
- **Test.** `gateway.TestLogDamageWhileRunningLowersNoVersion`, `TestSalvageAtTheStartSendsNoUsedVersion`
