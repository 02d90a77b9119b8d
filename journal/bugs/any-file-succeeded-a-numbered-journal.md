# Any new file succeeded a missing journal with three digits in its name

**Found by** an independent tester (a model). Release 0.5.0 lost those sales too.

**Symptom.** `till101.csv` [moved out during a restart](restart-forgets-a-moved-journal.md), and its till kept writing to it. Another till's `kiosk-DATE.csv` ended the flag, and a day was exact with 30,000 of 60,000 cents.

**Cause.** Three digits passed for a date or a serial number, and the two names were never compared.

**Fix.** The successor must be of the same series: its name differs only in digits or, after a name with three digits, has the same first word and punctuation.

**Not chosen.** Allowing only digits to differ: exports with a month's name or a random id would never get a successor.

**Cost.** A series whose first word or punctuation changes, as from `Jan31-2026.csv` to `Feb01-2026.csv`, needs a successor by hand. The log says how.

**Second fix.** A new `till102.csv` of another till still succeeded `till101.csv`, as `shift10` succeeds `shift9`, and so did `till-bakery-DATE.csv` for `till-front-DATE.csv`. A file's record now keeps its lanes, and a successor needs one of them. If either file has none, as with most JSON Lines, the names may differ only in a date, a UUID or a number of six or more digits.

**Its cost.** Without lanes, `shift10` and a name with a short random id need a successor by hand, so three test cases of that kind now have lanes. Two tills without lanes whose names differ only in a long number still pass for one: refusing that would also refuse every timestamp. `watch.TestJournalOfATillWithAnotherLongNumberIsNoSuccessor` is marked.

**Tests.** `watch.TestOnlyAFileOfItsSeriesSucceedsAMissingJournal`, `watch.TestOnlyAFileWithItsLaneSucceedsAMissingJournal`, `watch.TestNewJournalOfAnotherNumberedTillIsNoSuccessor`.

**Open.** A second reader (a model) restored the three cases without lanes, as the marked `watch.TestFileWithAShortNumberOrIDSucceedsAMissingJournalWithoutLanes`.
