# A truncated CSV file was unreadable without its header

**Found by** an independent tester (a model).

**Symptom.** A till that keeps its file open wrote no header after a copy and truncate. No later row was recorded: 15,000 of 30,000 cents, with a gap.

**Cause.** Each read started from nothing.

**Fix.** A position keeps the header through a truncation, and uses it unless the new content starts with its own.

**Tests.** `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
