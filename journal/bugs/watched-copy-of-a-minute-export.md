# A watched receipt counted beside its imported copy without seconds

**Found by** an independent tester (a model), before the release.

**Symptom.** An export had whole minutes and the lane `Front`, and the watched journal had seconds and the lane `1`. Thirty receipts with shoppers counted twice, on an unverified day.

**Cause.** The comparison of shopper and lines used a hash that includes the time. A watched receipt without seconds was not even looked up beside imported ones with seconds.

**Fix.** A watched receipt is hashed with its candidate's time, and one at a whole minute is looked up in the seconds around it. With the same number it is a duplicate, and otherwise a conflict.

**What remains.** In the other order the importer compares, and the gateway lists no shoppers to it. Receipts of one price under another lane and number, without seconds, are then recorded; their day is unverified, or its totals refuse the import.

**Test.** `importer.TestWatchedCopyCountsOnceIfOneFileLacksSeconds`.
