# A journal lost its header if it was replaced and then truncated

**Found by** an independent tester (a model), in a load test with faults, and reproduced in a test.

**Symptom.** A CSV journal was written again through a rename, and then copied and truncated by a till that repeats no header. It stayed unreadable, and 1,310,285 cents were missing on flagged days.

**Cause.** The header belonged to an inode, and no read had seen the new inode before its truncation.

**Fix.** A new file inherits the header of the file whose name it takes, as an overwritten one does. Its own header still has precedence.

**Also found** by the random histories: an edited mapping rewound a file and forgot its header and its prefix, so a copy and a truncation before the next read made both files unreadable. The rewind now keeps both.

**Tests.** `watch.TestReplacedJournalThatIsTruncatedUnreadKeepsItsHeader`, and the step "replace and truncate" of the random histories.
