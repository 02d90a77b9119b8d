# A watched directory that was unmounted at the upgrade lost its progress

**Found by** an independent tester (a model), by reading the code. A test reproduced it.

**Symptom.** The first listing after 0.5.0 was of the empty mount point. No day was flagged while the journals were away, and all their receipts were sent again at their return, so that those before the correction window would make gaps.

**Cause.** The first listing discarded every annotation of 0.5.0.

**Fix.** They stay until a listing has a file and no error. Until then each business day is a gap, as for any missing journal.

**Remaining.** A file in the mount point itself that matches the pattern ends that wait, after the first gap.

**Test.** `watch.TestUpgradeWithAnUnmountedDirectoryKeepsItsProgress`.
