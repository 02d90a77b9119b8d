# A mapping edit saved watched receipts again

**Found by** an independent tester (a model).

**Symptom.** A restart with another `receipt_scope` gave 39,000 for 20,000 cents, exact. One more entry in `categories` made the saved receipts conflicts.

**Cause.** The saved prefix held only under its own mapping, and nothing compared receipts across ids.

**Fix.** Positions are byte ranges, which hold under any mapping. Fingerprints on disk recognize the copies of saved receipts, and flag those that only resemble one, or that void one under its former id ([rule](../decisions/watched-file-state.md)).

**Tests.** `watch.TestMappingEditSavesNoReceiptAgain`, `watch.TestVoidOfAReceiptUnderAnEarlierSchemeIsAGap`, `watch.TestCorrectedMappingReadsAnUnreadableFileAgain`, `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
