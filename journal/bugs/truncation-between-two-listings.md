# A truncation between two listings lost sales

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** Sales that were written to an empty watched file and truncated within a second, or while the relay was down, were lost without a flag.
- **Cause.** Both listings showed an empty file, and its new modification time was ignored.
- **Fix.** A file that is modified and is empty again, or a journal that again has only its header, is a loss. A copy with no more than that ends it, as at the rotation of a day without sales.
- **Failed attempt.** The loss of a truncation did not do: the file was read again, and counted as its own copy.
- **Cost.** `touch` on such a journal leaves the same evidence, and is a gap too. So is such a truncation whose copy has the sales. The random histories without faults rewrote empty files, and now do so only with faults.
- **What remains.** If the file has new receipts by the second listing, it equals one that was only appended to. Flagging that would flag each first sale. An empty file that [may be a marker](truncation-of-a-file-without-a-receipt.md) is flagged only at its first receipt.
- **Tests.** `watch.TestContentThatIsTruncatedBetweenTwoListingsIsAGap`, `watch.TestJournalThatReturnsToItsHeaderIsAGapUnlessItsCopyHasNoMore`.
