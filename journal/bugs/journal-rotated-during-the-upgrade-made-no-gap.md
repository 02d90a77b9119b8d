# A journal that left during the relay's upgrade made no gap

**Found by** an independent tester (a model).

**Symptom.** A journal was rotated away between the stop of 0.5.0 and the first start. Each lane's last receipt was lost, and the day was exact with 58,000 of 60,000 cents.

**Cause.** The first listing discarded the progress annotations that no file matched.

**Fix.** Each is a loss from a day before the relay's last uptime to now, unless a listed file starts with the same bytes: the same inode, a finished file, or any file if they are at least 1,024. A file that was empty and still is does not count, since the changelog moves markers out of the pattern.

**Rejected.** Counting the unmatched marks of finished files, to excuse a retention job: 0.5.0 keeps such a mark while the file grows again.

**Cost.** A finished file that is deleted during that one restart is a gap too, and so is an unfinished one after a mapping edit in that restart, which the changelog forbids.

**Tests.** `watch.TestContentThatVanishesDuringAnUpgradeIsAGap` and `TestContentThatIsCopiedDuringAnUpgradeIsNoGap`.
