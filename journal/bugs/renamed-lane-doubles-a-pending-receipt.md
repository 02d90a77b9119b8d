# A renamed lane doubles a pending receipt

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** One export had receipts 1 to 4 of lane `1`. Seconds later another had 4 to 6 of lane `POS01`. Seven receipts were saved, and no gap. If it repeated 1 to 4, receipt 4 was saved twice too, on a flagged day. After the idle timeout the test passes.
- **Cause.** `listLaneMatches` compared only with fingerprints, which the pending receipt lacks. By reading, when that receipt is saved later, it is a single match that is not at the start of its file, which is [no evidence](renamed-lane-in-a-short-overlap.md).
- **Fix.** A read is compared with the pending receipts of all files too, so it gets the same verdict as after the idle timeout. They are only in memory, since a restart reads each file that has one, the older first.
- **Not built.** Keeping for each receipt that it came from an export. An equal receipt that another lane appends later would then be dropped. Writing the fingerprints of pending receipts to disk would make half a receipt look like a conflict.
- **Missed at first.** Random histories doubled a receipt in 5 of 800 seeds. Under a `receipt_scope` without lanes, a pending receipt and its repeat have one id and are no match, and the scope gained lanes before both were saved. One match is now evidence in a file that was begun under another scheme. A first attempt, which counted such pairs beside a match with another id, fixed only 1 of the 5. Seed 264 of the profile `faults` still doubles one on a flagged day: there the former name goes on trading beside the new one, so the repeats are no majority.
- **Cost.** One fingerprint in memory for each pending receipt.
- **Tests.** `watch.TestLaneRenamedBesideAPendingReceiptSavesNoReceiptAgain`. The random histories now leave repeated receipts pending.
