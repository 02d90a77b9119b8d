# A watched export with a renamed lane counted twice

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** A month-to-date export was overwritten nightly. After register `2` was renamed `POS02`, two days had 180,000 of 120,000 cents, and were exact.

**Cause.** The watcher looked for a receipt under another id only after an edit of the mapping. The till's data can change ids as well.

**Fix.** Each read counts the new receipts that have the number, time and totals of a saved one of another lane. If they are most of either lane's day, none of them is saved, and their days are gaps.
Each gets a fingerprint under its new id, so the next export adds no gap, and a refund that names the new id flags the day of its sale.

**Not chosen.** A gap for each single match. Lanes that number from 1 each day reach one number in one second by chance, so a shop with few prices would be flagged often. One or two matches therefore count only at the start of a file that was written over a minute after them.
An import takes such a receipt for a duplicate if it has the same identified shopper. A fingerprint has no shopper, so the watcher only flags.

**Cost.** Each repeated day is a gap until it has control totals.

**Tests.** `watch.TestExportWithARenamedLaneSavesNoReceiptAgain`, `watch.TestEqualReceiptOfAnotherLaneIsSaved`, `watch.TestReturnOfAReceiptOfARenamedLaneIsAGap`, and the step "export under another lane" of the random histories.
