# The copy of an unread CSV content without a header is not read (open)

- **Found by** an independent tester (a model).
- **Symptom.** A till writes its header once. After one copy and truncation, the relay was down while the till wrote 30 receipts and the file was rotated again: 30,000 of 60,000 cents, with a gap.
- **Cause.** A copy inherits a header from the record whose read prefix it starts with. A content of which nothing was read has no prefix.
- **Not done.** Giving the header to any new file whose field count fits. That guesses the columns of an unrelated file. It needs evidence that the original was truncated again, such as its modification time.
- **Test.** `watch.TestCopyOfAnUnreadContentWithoutAHeaderIsRead`, which is marked as a known bug.
