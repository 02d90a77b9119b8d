# One malformed record blocked the rest of a watched file

**Found by** an independent tester (a model).

**Symptom.** A bare `&`, a torn transaction, an overlong line or the NUL bytes after a truncation kept all later receipts from being recorded: 15,000 of 30,000 cents, with a gap.

**Cause.** The watcher used the import's rule that a malformed file is refused whole, although no one corrects a journal.

**Fix.** A window is divided into records first. A malformed one is rejected alone, with the CSV receipts to which it can belong. Leading NUL bytes are skipped.

**Tests.** `importer.TestMalformedRecordIsRejectedAlone`, `importer.FuzzReadJournalInWindows`, `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
