# A renamed lane doubles a pending receipt

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** One export had receipts 1 to 4 of lane `1`. Seconds later another had 4 to 6 of lane `POS01`. Seven receipts were saved, and no gap. If it repeated 1 to 4, receipt 4 was saved twice too, on a flagged day. After the idle timeout the test passes.
- **Cause.** `listLaneMatches` compares only with fingerprints, which the pending receipt lacks. By reading, when that receipt is saved later, it is a single match that is not at the start of its file, which is [no evidence](renamed-lane-in-a-short-overlap.md).
- **Open.** No fix was tried. Proposed: compare with the other files' pending receipts too, or keep for a pending receipt that its content was written as an export.
- **Test.** Marked: `watch.TestLaneRenamedBesideAPendingReceiptSavesNoReceiptAgain`.
