# A truncation lost the lines since the last poll

**Found by** an independent tester (a model).

**Symptom.** A till appended five sales, copied its file to a name outside the pattern and truncated it, within one second. The day had 25,000 of 30,000 cents, and was exact.

**Cause.** A smaller or different file was simply read again.

**Fix.** Replaced content is a loss, which becomes a gap unless another file has its last receipts ([rule](../decisions/watched-file-state.md)).

**Failed attempts.** The first version left the detection to the next read's hash of the saved prefix. The random histories showed three ways past it: a mapping edit rewound the position first; the file was moved away before any read; and a read long after its listing dated the loss by that listing. The lister's own observation now counts, a rewind waits for a read, and the loss lasts until the read.

**Tests.** `watch.TestTruncationWithoutACopyIsAGap`, `watch.TestOnlyAFileThatWasWrittenAtOnceMayBeOverwritten`, `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
