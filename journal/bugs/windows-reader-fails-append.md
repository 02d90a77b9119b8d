# On Windows, a reader of an expired segment failed the till's next sale

- **Found by** an independent tester (a model), from reading.
- **Symptom.** A backup program that has a segment open prevents its removal. That stopped the delivery and every `Append` until a reopen.
- **Cause.** The error of the removal failed the outbox, although the deletion was already durable.
- **Fix.** The log remembers the file, and each later deletion tries again.
- **Test.** `outbox.TestFailedRemovalOfASegmentIsRetried`, with a directory that refuses removals
