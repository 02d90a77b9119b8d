# A large annotation fails an outbox on a full disk

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A commit with a line and an annotation of 40,000 bytes meets a full disk, and the outbox fails until its next open. The line is not confirmed.
- **Cause.** [Space is allocated](full-disk-ends-relay.md) before a line is staged, with 4 KiB for annotations. `StageAnnotation` allocates none, and cannot refuse. By reading, a copy-on-write file system and the day's new segment fail the same way; neither has a test.
- **Tests.** `outbox.TestLargeAnnotationOnAFullDiskDoesNotFailTheOutbox`
