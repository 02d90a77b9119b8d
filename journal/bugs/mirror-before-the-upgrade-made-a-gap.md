# A journal that a mirror replaced just before the upgrade made a gap

**Found by** an independent tester (a model). A regression of [the gap for vanished content](journal-rotated-during-the-upgrade-made-no-gap.md), never released.

**Symptom.** A mirror replaced the journal 3 s before 0.5.0 stopped. Two days had the right amounts and a flag.

**Cause.** 0.5.0 keeps the progress of the old inode for 5 s, and a file with its own progress was compared with no other.

**Fix.** Each file that 0.5.0 has read is compared with all unmatched progress of at least 1,024 bytes.

**Open.** The flag stays if the content is shorter, compressed or reordered, or if 0.5.0 was killed soon after a file left. No fix was tried. A short prefix can be any file's header, and 0.5.0 kept only a hash of bytes, so only decompression would give evidence.

**Tests.** `watch.TestJournalThatAMirrorReplacedBeforeAnUpgradeIsNoGap`, and the marked `TestJournalThatIsCompressedDuringAnUpgradeIsNoGap`.
