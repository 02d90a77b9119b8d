# An ignored file makes a relay's downtime a gap (open)

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** A dot file, or one outside the pattern, is created while the relay is down. That day and the one before get `rejected_transactions`, although no journal has changed.

**Cause.** The directory's time has changed and no watched name has, which is also all that a journal leaves that came and went.

**Why it is open.** A hash of all names would explain the time, but then a till's lock file at each boot would hide every journal that passes during the downtime, on an exact day. A false gap is the smaller harm, and control totals end it. A fix needs evidence of what has left the directory.

**Two histories.** In both, the relay stops and a lock file is created at noon. In one, an export also arrives at 10:00 and is archived at 11:00. The names, sizes and times of all files and of the directory are then equal. Comparing the directory's time with the lock file's birth time explains only the last change, so it is no evidence.

**Test.** `watch.TestIgnoredFileMakesNoDowntimeAGap`, marked as a known bug.

**Second reading.** A second developer (a model) tried to refute this, by reasoning. A directory has no portable count of its changes, and inode numbers are reused, so neither shows the export. That no file has ever left the directory is only a heuristic, which may not remove a flag. The argument stands.
