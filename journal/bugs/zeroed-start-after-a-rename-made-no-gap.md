# A zeroed start after a rotation by rename made no gap

**Found by** an independent tester (a model). [The earlier fix](zeroed-start-of-a-journal-made-no-gap.md) was incomplete.

**Symptom.** A short journal was renamed, and a power loss zeroed more bytes of its successor than it had. The day was exact with 35,000 of 45,000 cents.

**Cause.** The successor got the renamed file's size as `FormerSize`, so its NUL bytes passed for a truncation that a mirror had copied.

**Fix.** A predecessor that still has a name gives no `FormerSize`.

**Failed attempt.** Testing for the predecessor's path flagged mirrors, since a deleted file keeps its last path.

**Cost.** A mirror that keeps backups by rename makes a gap when it copies a sparse file.

**Test.** `watch.TestZeroedStartOfANewJournalIsAGap`.
