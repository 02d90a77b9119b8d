# A copy of a watched file lacked what was known of its original

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptoms.** The second copy-and-truncate of a till that writes its header once lost a receipt and made a gap. The first one of a journal with receipts from before the correction window sent those, and flagged the day of the rotation.

**Cause.** The inherited header and the end of the omitted history belonged to an inode, and a copy has another.

**Fix.** A file takes both over from a known or just vanished content whose whole read text it starts with. The hash is of the decoded text, so a gzip copy matches too.

**Not chosen.** The hash of the first 1,024 bytes, which misses gzip copies and small files that have grown. Omitting every old receipt in any file, which would hide a till with a wrong clock.

**Tests.** `watch.TestCopyWithoutAHeaderHasThatOfItsOriginal`, `watch.TestCopyOfAnOldJournalIsLeftToAnImportToo`, and the profile `encodings` of `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
