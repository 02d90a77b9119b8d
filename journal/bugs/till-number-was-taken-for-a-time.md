# A till's number was taken for a time, and ended another till's flag

**Found by** an independent tester (a model). A regression of [an attempt for dated names](dated-names-succeeded-no-missing-journal.md), never released.

**Symptom.** `journal_20250203_1001.csv` left the directory in a downtime, and its till still wrote it. Till 1002's next file ended the flag: 60,060 of 120,060 cents, exact.

**Cause.** Four digits counted as a time within the hour before the first receipt of any read, so each number that spells a trading hour matched once a day.

**Fix.** The attempt is reverted.

**Not tried.** Comparing both names with their files' first receipts. Tills 0850 and 0851 that open at 09:00 would still match.

**Cost.** The false gaps of dated names are back.

**Test.** `watch.TestDatedJournalOfAnotherTillIsNoSuccessor`.
