# A file that was replaced by a rename gave half a receipt

**Found by** an independent tester (a model).

**Symptom.** A copy, as by rsync, ended inside a receipt, and the next completed it. The half was recorded, and the whole one was a conflict.

**Cause.** The old inode counted as rotated, and was finished after 5 s.

**Fix.** A file that has left is dropped unfinished once a file with its name has its last receipts, with at least their rows.

**Tests.** `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
