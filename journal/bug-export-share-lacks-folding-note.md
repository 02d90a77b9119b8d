# An exported share of 100% had no note, for a true 53%

An independent tester (a model) found it. One store was exact, and another store's sales were folded.

- **Cause:** A share counted as exact wherever its row's value was.
- **Fix:** The total's bounds must be narrow too.
- **Cost:** None.
- **Test:** `TestShareOfAnInexactTotalHasAFoldingNote`
