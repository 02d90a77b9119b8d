# A wider watch pattern at the upgrade made gaps of old days

**Found by** an independent tester (a model).

**Symptom.** The changelog says to put the copies of a copy-and-truncate rotation under `--watch-pattern`. In the upgrade's restart, that sent the old copies again, and each day before the correction window became a gap.

**Cause.** Only a new outbox left old receipts to an import. An upgraded one had no fingerprints for them.

**Fix.** They are also left out of a file that 0.5.0 evidently ignored: it has no annotation, its ctime precedes the relay's last uptime, and it is named like a copy of a file whose present content 0.5.0 has read.

**Rejected.** Leaving them out of every file of the first listing: a backlog that arrives during the restart, or that 0.5.0 could not read, would be lost without a flag.

**Test.** `watch.TestUpgradeOmitsOnlyTheOldCopiesThatThePatternExcluded`.
