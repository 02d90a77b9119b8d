# Common dated names succeeded no missing journal without lanes

**Found by** an independent tester (a model). A regression of [the rule for successors](any-file-succeeded-a-numbered-journal.md), never released.

**Symptom.** After a daily file was archived in a downtime, each later day was a gap, if names were like `journal_20250203_0850.csv`, `journal_25-02-03.csv` or `journal_2-3-2025.csv`.

**Cause.** The pattern of dates lacked those spellings.

**Fix.** They count if the new name spells the local date of the read's first receipt, with any time within the hour before it, and the old name has the same layout.

**Rejected.** A wider pattern: `20260113-0101` and `till_1_26-01-13` contain a till's number.

**Cost.** A till's number after a date passes for a time if it reads as one within that hour. A name with another time, or another date than its receipts', still needs a successor by hand.

**Test.** `watch.TestNameWithTheDateOfItsReceiptsSucceedsAMissingJournal`.
