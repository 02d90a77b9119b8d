# A new file with the name, size and time of a finished one was skipped

**Found by** an independent tester (a model).

**Symptom.** Two uploads had a fixed modification time and equal sizes. The second was never read: 15,000 of 30,000 cents, exact.

**Cause.** A file was finished if an annotation had the hash of its name, size and modification time.

**Fix.** A record belongs to an inode. A change of the inode's own time or of the first bytes causes a read, which verifies the saved prefix.

**Tests.** `watch.TestNewFileWithTheNameSizeAndTimeOfAFinishedOne`.
