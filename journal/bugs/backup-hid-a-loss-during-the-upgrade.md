# A backup hid sales that were lost during the upgrade

**Found by** an independent tester (a model). A regression of [an attempt for mirrors](mirror-before-the-upgrade-made-a-gap.md), never released.

**Symptom.** 0.5.0 had read a journal and its backup. During the upgrade the till appended 15 sales, and the journal was archived: 45,000 of 60,000 cents, exact.

**Cause.** The backup consumed the progress of the journal's inode, although a copy from before the stop proves nothing about later appends.

**Fix.** The attempt is reverted.

**Not tried.** Letting a file consume only shorter progress, or only under a name that is no copy's. A name is no evidence, and there was no time for an independent test.

**Cost.** A mirror that replaces a journal within 5 s before 0.5.0 stops makes a false gap of two days again.

**Test.** `watch.TestBackupHidesNoJournalThatLeavesDuringAnUpgrade`.
