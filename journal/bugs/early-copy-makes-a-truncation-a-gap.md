# A copy that is over a minute old does not count for a truncation (open)

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** An idle journal is copied under the pattern, and truncated 70 s later. Its day is a gap, although nothing is lost.

**Cause.** A copy counts only within a minute of the loss, and the documentation did not say so. It does now.

**Why it is open.** A till can append between the last listing and the truncation. A copy that belongs to the rotation has those rows, and an earlier backup does not. Accepting a copy of any age would remove that flag from every directory that has a backup. Both listings and the copy are the same with and without such an append, and the truncation overwrites its modification time.

**Failed attempt.** inotify, as evidence that nothing was appended. With the file open in both programs, a truncation gave one `IN_MODIFY`, and so did an append with a truncation: the kernel merges equal unread events. A prompt reader would only shorten the interval.

**Test.** `watch.TestEarlyCopyOfAnIdleFileMakesNoGap`, marked as a known bug.

**Second reading.** A second developer (a model) tried to refute this with two inotify watches, on the file and on its directory. Their events alternate, so the kernel merges none: a truncation gave 2 events, and an append with a truncation 4. But a truncation that is followed by a header also gave 4, and the same bytes as an append with a truncation to the header. Writes of another machine to a shared directory give no event at all. So a count could not remove the flag safely, and the argument stands.
