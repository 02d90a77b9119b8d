# A watched export counted twice after a spreadsheet had dropped its seconds

**Found by** an independent tester (a model).

**Symptom.** Under `receipt_scope: time`, the saved file gave 60,000 for 30,000 cents, exact.

**Cause.** The id has the seconds, and the watcher lacked the import's comparison with recorded receipts.

**Fix.** A receipt with the number, lane, minute and totals of a fingerprint is a repeat if either file lacks seconds. With other totals it is a gap.

**Tests.** `watch.TestExportWithoutItsSecondsCountsOnce`.
