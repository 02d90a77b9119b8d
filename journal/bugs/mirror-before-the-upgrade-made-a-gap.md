# A journal that a mirror replaced just before the upgrade made a gap

**Found by** an independent tester (a model). A regression of [the gap for vanished content](journal-rotated-during-the-upgrade-made-no-gap.md), never released.

**Symptom.** A mirror replaced the journal 3 s before 0.5.0 stopped. Two days had the right amounts and a flag.

**Cause.** 0.5.0 keeps the progress of the old inode for 5 s, and a file with its own progress was compared with no other.

**Failed attempt.** Each file that 0.5.0 had read was compared with all unmatched progress of at least 1,024 bytes. Then [a backup hid a loss](backup-hid-a-loss-during-the-upgrade.md), so that was reverted, and the bug is open.

**Open.** The flag is also false if the content is shorter, compressed or reordered, or if 0.5.0 was killed soon after a file left. No fix was tried for those. A short prefix can be any file's header, and 0.5.0 kept only a hash of bytes, so only decompression would give evidence.

**Tests.** Expected to fail: `watch.TestJournalThatAMirrorReplacedBeforeAnUpgradeIsNoGap`, `watch.TestJournalThatIsCompressedDuringAnUpgradeIsNoGap`.
