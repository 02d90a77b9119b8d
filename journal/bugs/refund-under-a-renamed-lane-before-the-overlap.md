# A refund under a renamed lane leaves its sale's day exact

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A rolling export of two days renames lane `2` to `POS02`, and has 12 refunds of a day before the overlap. The watcher flags the overlap. The sales' day stays exact with 30,000 cents instead of 18,000.

**Cause.** Only the repeated receipts got a fingerprint of `mixedScheme`. The `laneChange` was not kept, so `listRenamedOriginals` found no original that the new export lacked.

**Fix.** Each evident change is saved with its gap lines, in the annotation `watch:1:former_lanes`. A refund flags each earlier receipt with its original's number and date under a former name of that lane, through any number of changes.

**Not built.** Flagging without that evidence, whenever the original is unknown and another lane has its number. With one relay for each till, every refund of another till's sale would make a gap. So a rename that no export's overlap shows is not noticed.

**Cost.** About 70 bytes for each change. A later change removes those that are over a year old.

**Test.** `watch.TestReturnUnderARenamedLaneFlagsASaleBeforeTheOverlap`.
