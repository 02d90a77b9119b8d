# An upgrade dropped the receipts that a relay was holding

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** Two lanes shared a CSV journal under `receipt_scope: store`. After an upgrade from 0.5.0 the day had 22,000 of 60,000 cents, and was exact.

**Cause.** 0.5.0's annotation says how much of a file it has read, not which receipts it has saved. It knew only the lanes in ids, so it took these rows for interleaved and held every receipt. The conversion judged the same bytes with the lane column, and recorded the held receipts as saved.

**Fix.** The conversion of an unfinished file applies 0.5.0's rule: the lanes in ids, and the whole file in one window. That one read needs the memory that each read of 0.5.0 did.

**Not chosen.** Sending the whole file again. Each receipt whose category a later catalog has changed would be a conflict.

**Test.** `watch.TestReceiptsThatRelease050HeldAreSaved`.
