# The gzip copy of a saved journal made gaps

**Found by** an independent tester (a model).

**Symptom.** Under the manual's pattern `*.csv*`, logrotate's `.gz` file turned a closed, exact day into a gap.

**Cause.** An archive was an unreadable file.

**Fix.** It is decompressed, and its receipts are repeats.

**Tests.** `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
