# The zeroed start of a new journal made no gap

**Found by** an independent tester (a model), by reading the code. A test reproduced it.

**Symptom.** A power loss left NUL bytes in place of the first lines of a new journal. Their day was exact.

**Cause.** Leading NUL bytes were always skipped, since a till that does not append leaves them after a truncation.

**Fix.** They are a gap, unless a truncation can explain them: the watcher has seen a file overwritten, a file of its first listing has them, or they are at least as many as the bytes of the file that this one replaces.

**Failed attempt.** Requiring that many after a truncation in place too, against the greatest former size, flagged days of the random histories without faults.

**Remaining.** In a directory that has had a truncation, a zeroed start still passes for a sparse one, whose copies under other names have the same bytes.

**Tests.** `watch.TestZeroedStartOfANewJournalIsAGap` and `TestSparseStartAfterATruncationIsNoGap`.
