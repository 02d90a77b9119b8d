# The copy of an unread CSV content without a header was not read

- **Found by** an independent tester (a model).
- **Symptom.** A till writes its header once. After one copy and truncation, the relay was down while the till wrote 30 receipts and the file was rotated again: 30,000 of 60,000 cents, with a gap.
- **Cause.** A copy inherits a header from the record whose read prefix it starts with. A content of which nothing was read has no prefix.
- **Fix.** A new file that is unreadable takes the header of a truncated file that changed, with nothing read, within a minute of its first listing. All files must have that header.
- **Not chosen.** Giving the header to any new file whose field count fits. That guesses the columns of an unrelated file.
- **Tests.** `watch.TestCopyOfAnUnreadContentWithoutAHeaderIsRead`, `watch.TestUnreadCopyInheritsNoHeaderIfTheFilesHaveSeveral`.
