# A corrected catalog did not read an unreadable file again

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** A file with amounts such as `$10.00` was rotated in a chain without `currency`. After the key was added, its receipts were still not recorded, and the day stayed a gap.

**Cause.** Only another mapping made the watcher read a finished file again.

**Fix.** A finished file whose last read failed is read again after a restart or under a new catalog revision. A second failure reports no second gap.

**Test.** `watch.TestCorrectedCatalogReadsAnUnreadableFileAgain`.
