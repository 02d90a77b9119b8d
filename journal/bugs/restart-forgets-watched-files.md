# A restart forgot the watched files and their unfinished receipts

**Found by** an independent tester (a model).

**Symptom.** A file was archived while its relay was down. Its last sales were lost on an exact day: 20,000 of 40,000 cents, or 19,000 of 20,000 after a short restart.

**Cause.** The known files and the unfinished receipts were only in memory, and a running peer counted as cover for the downtime.

**Fix.** Each file has a record in the outbox. One that is gone at a start is a gap unless another file has its last receipts. The directory's own time shows files that came and went ([rule](../decisions/watched-file-state.md)).

**Tests.** `watch.TestFileThatLeavesWhileTheRelayIsDownIsAGap`, `watch.TestFileThatPassesWhileTheRelayIsDownIsAGap`, `watch.TestRotationInsideTheDirectoryWhileTheRelayIsDownIsNoGap`.
