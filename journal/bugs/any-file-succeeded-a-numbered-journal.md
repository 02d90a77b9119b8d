# Any new file succeeded a missing journal with three digits in its name

**Found by** an independent tester (a model). Release 0.5.0 lost those sales too.

**Symptom.** `till101.csv` [moved out during a restart](restart-forgets-a-moved-journal.md), and its till kept writing to it. Another till's `kiosk-DATE.csv` ended the flag, and a day was exact with 30,000 of 60,000 cents.

**Cause.** Three digits passed for a date or a serial number, and the two names were never compared.

**Fix.** The successor must be of the same series: its name differs only in digits or, after a name with three digits, has the same first word and punctuation.

**Not chosen.** Allowing only digits to differ: exports with a month's name or a random id would never get a successor.

**Cost.** A series whose first word or punctuation changes, as from `Jan31-2026.csv` to `Feb01-2026.csv`, needs a successor by hand. The log says how.

**Open.** A new `till102.csv` of another till succeeds `till101.csv`, as `shift10` succeeds `shift9`. So does `till-bakery-DATE.csv` for `till-front-DATE.csv`. The receipts' lanes could distinguish them, but a file's record does not keep those. That was not attempted.

**Tests.** `watch.TestOnlyAFileOfItsSeriesSucceedsAMissingJournal`, and the marked `watch.TestNewJournalOfAnotherNumberedTillIsNoSuccessor`.
