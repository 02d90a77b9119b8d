# With lanes, a detected snapshot cancelled the refold of a later outage

**Found by** an independent tester (a model), before the release.

**Symptom.** A gateway with lanes returned to a snapshot and traded offline while `min_shoppers` rose to 25. It then sent hourly cells of 12 baskets, all sold after the restore.

**Cause.** The [log mark's detection](detected-snapshot-folds-hours-again.md) discarded the undo record of the unsent releases, even if all of them followed the start.

**Fix.** With lanes it keeps the record of such releases, which the original cannot have sent.

**Test.** `gateway.TestDetectedSnapshotWithLanesRefoldsItsOwnReleases`.
