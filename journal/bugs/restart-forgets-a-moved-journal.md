# A restart forgot a moved journal that its till still wrote

**Found by** an independent tester (a model). Release 0.5.0 lost those sales even without a restart.

**Symptom.** A rotation renamed a journal out of the pattern, and its till kept the descriptor. After a restart of the relay, the next day was exact with 30,000 of 60,000 cents.

**Cause.** [Only a handle](till-writes-to-a-moved-file.md) followed such a file. Its record was deleted, since the next process could not find it.

**Fix.** The record stays, with the file's path from `/proc`. A start looks for each missing inode in the watched directory and in that of its last path, and compares the first KiB, since inodes are reused.
A file that is not found is a loss if it has grown since it left or has an empty successor, unless a successor has later content.

**Not chosen.** Keeping the record and only reporting a loss: that flags each restart within a day of an ordinary rotation, and still misses the sales after it.

**Cost.** Up to 256 more records in the outbox's state.

**A move during the downtime.** If the file moved to another directory while the relay was down, only the downtime was a gap. A till that goes on writing to it gives the same listings as one that has stopped selling. That is no ordinary day, so a second developer (a model) flagged both: each day is a gap until a file of that name has a receipt, or a new one if the name had a date or number.
It applies to a file that was seen to grow, or was written in the last hour before the downtime. A retired till's journal that is deleted during a downtime needs a successor by hand, which the log says. The new file [must now be of the same series](any-file-succeeded-a-numbered-journal.md).
Searching other directories for the inode was not built: it needs a bound, and beyond that the same rule.

**Tests.** `watch.TestRestartFollowsAMovedFileThatItsTillStillWrites`, the others of `moved_files_test.go`, and the steps "append to held file" and "move open file away" of the random histories.
