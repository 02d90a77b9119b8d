# A refund under a renamed lane leaves its sale's day exact

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A rolling export of two days renames lane `2` to `POS02`, and has 12 refunds of a day before the overlap. The watcher flags the overlap. The sales' day stays exact with 30,000 cents instead of 18,000.

**Cause.** Only the repeated receipts get a fingerprint of `mixedScheme`. The `laneChange` is not kept, so `listRenamedOriginals` finds no original that the new export lacks.

**Open.** No fix was tried. Proposed: keep each evident `laneChange` in the watcher's state for a correction window. `listRenamedOriginals` then also returns the fingerprints with the original's number and day under the former lane. That extends the state's format.

**Test.** `watch.TestReturnUnderARenamedLaneFlagsASaleBeforeTheOverlap` is marked.
