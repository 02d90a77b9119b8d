# A resolved gap returns with a rotated copy

**Found by** an independent tester (a model). 0.5.0 does not have it.

**Symptom.** A watched journal has a torn void. The operator records it again and resolves its rejections. The next copy-and-truncate, or a compressed rotation, flags the earlier days again.

**Cause.** For a record without an id or a time, `listJournalReceipts` derived the ids of the gap lines from the file's name and the record's offset. The copy has another name, so its gap lines were new rejections. Its fingerprint was also dated by the read, so a later copy would not have found it.

**Fix.** Such a record is identified by its offset and by the receipt above it. Its fingerprint has that receipt's time, and a keyed hash of both texts.

**Not built.** The offset alone: two files can have torn records at one offset, and resolving the first would hide the second. A hash of all text before the record: a window has only the end of that text.

**Cost.** A record above a file's first receipt is still identified by the file's name, since two days' files can start with the same fragment. Its copy flags those days again. `watch.TestRotatedCopyOfALeadingFragmentSavesNoNewGap` is marked.

**Tests.** `watch.TestRotatedCopyOfAnUndatedRejectionSavesNoNewGap`, `watch.TestEqualFragmentAfterAnotherReceiptIsANewGap`.
