# Common dated names succeeded no missing journal without lanes

**Found by** an independent tester (a model). A regression of [the rule for successors](any-file-succeeded-a-numbered-journal.md), never released.

**Symptom.** After a daily file was archived in a downtime, each later day was a gap, if names were like `journal_20250203_0850.csv`, `journal_25-02-03.csv` or `journal_2-3-2025.csv`.

**Cause.** The pattern of dates lacked those spellings.

**Open.** Each later day is a gap until a journal has the old name.

**Failed attempt.** Those spellings counted if the new name spelled the local date of the read's first receipt, with any time within the hour before it. That [took a till's number for a time](till-number-was-taken-for-a-time.md), [missed other times](journal-named-at-midnight-has-no-successor.md), and was reverted.

**Rejected.** A wider pattern: `20260113-0101` and `till_1_26-01-13` contain a till's number.

**Test.** Expected to fail: `watch.TestNameWithTheDateOfItsReceiptsSucceedsAMissingJournal`.
