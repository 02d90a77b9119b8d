# A resolved gap returns with a rotated copy

**Found by** an independent tester (a model). 0.5.0 does not have it.

**Symptom.** A watched journal has a torn void. The operator records it again and resolves its rejections. The next copy-and-truncate, or a compressed rotation, flags the earlier days again.

**Cause.** For a record without an id or a time, `listJournalReceipts` derives the ids of the gap lines from the file's name and the record's offset. The copy has another name, so its gap lines are new rejections.

**Open.** No fix was tried. Proposed: derive the ids from a keyed hash of the content up to the record's end, and find that fingerprint independently of the time of the read, which dates an undated record now. The offset alone is not enough: two files can have torn records at one offset, and resolving the first would hide the second.

**Test.** `watch.TestRotatedCopyOfAnUndatedRejectionSavesNoNewGap` is marked.
