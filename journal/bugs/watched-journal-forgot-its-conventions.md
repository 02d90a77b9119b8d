# A watched journal forgot what its early rows had proven

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** A receipt with two equal rows, or the amount `1.250`, was rejected, although rows over 256 KiB earlier showed what it meant. An import of the same file accepted it.

**Cause.** The reader infers conventions from its window, which had only the last 256 KiB of earlier rows.

**Fix.** The window also keeps the first receipt that proves each convention: the decimal separator, equal rows, the signs of discounts, coupons and returns, and quantities over 1. Conventions that only a count of receipts shows still come from the window.

**Not chosen.** Storing the conclusions. The rows A, B, A prove equal rows only until a second B shows a copy, so a conclusion from an unfinished receipt would have outlasted its evidence.

**Test.** `watch.TestJournalKeepsTheConventionsThatEarlyRowsProve`.
