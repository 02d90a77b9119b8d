# A large annotation failed an outbox on a full disk

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A commit with a line and an annotation of 40,000 bytes met a full disk, and the outbox failed until its next open. The line was not confirmed.
- **Cause.** [Space is allocated](full-disk-ends-relay.md) before a line is staged, with 4 KiB for annotations. `StageAnnotation` allocates none, and cannot refuse.
- **Fix.** A commit allocates its other records before it writes. If that fails, it saves only the staged lines and the state, and returns `ErrFull`. Later lines are refused until the annotations are saved.
- **Considered and rejected.** Counting the staged annotations when a line is staged: one can follow the line, and share its commit.
- **Not covered.** [The day's new segment](daily-segment-fails-a-full-outbox.md), which has its own fix, and [a refused overwrite](refused-overwrite-fails-an-outbox.md).
- **Tests.** `outbox.TestLargeAnnotationOnAFullDiskDoesNotFailTheOutbox`; `outbox.TestOutboxThatFillsItsDiskKeepsExactlyTheConfirmedLines` now stages annotations.
